# Bug 119: A node with the halves of a restored shard never received that shard

**Found by.** A model that tested old, copied and foreign disks.

**How it showed.** The shard had split after the backup. The node returned and was ready, and the shard stayed under-replicated.

**Cause.** The node took its halves as proof that the parent no longer existed, and dropped the parent's messages.

**Fix.** It reports that, and the controllers split the shard again. The halves are then ordinary copies of another history.

**Rejected.** Deleting the halves. After a forced recovery from an old controller log, they are the only data.

**Cost.** The cluster has as many shards as the undone history had.

**Test.** `peer_that_returns_with_the_halves_of_a_restored_shard_gets_its_replica` in testing/sim/tests/scripted/histories.rs.
