# 1310: A backup suspends erasure, and a failover delays it

**Found by.** A tester, which was a model, on real nodes.

**How it showed.** During a backup, the primary kept a payload for over 90 s, and wrote 262 MiB instead of 20. After a failover with 637 segments, an erasure took 149 s.

**Cause.** A backup pinned all rows of its shard, and the storage repeated the erasure every 5 s. A new primary rewrote only the segments whose lists it had read, at four a second.

**Fix.** An erased key is exempt from the pin. The primary has read the message to decide its deletion, and keeps its row in memory for the backups with an earlier snapshot. The [erasure queue](../erasure-queue.md) needs no list of another segment.

**Rejected.** Ending the backup's session at a deletion: steady deletions would starve it. Supplying a row without its payload: that needs a new format of rows, and restores a compact group with a deleted value that has no removal.

**Cost.** Up to 64 MiB of memory per shard and running backup. If more of its snapshot is deleted, the backup of that shard starts again.

**Test.** `rows_are_erased_during_a_backup_which_still_gets_them`, with two mutants, and `new_primary_erases_a_payload_before_it_has_read_the_lists_of_all_segments` in testing/sim/tests/scripted/erasure.rs.
