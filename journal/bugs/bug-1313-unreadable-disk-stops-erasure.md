# 1313: Nothing sealed is erased while one of three disks fails its reads

**Found by.** A tester, which was a model, on real nodes. The fix of 1209 had caused it.

**How it showed.** The two healthy hosts still had a deleted payload after 90 s, while the shard was available.

**Cause.** The fix of 1307 took the number of copies from the shard's present replicas. A disk that accepts writes stays a replica, but since the fix of 1209 it confirms no copy that it cannot read. No simulation combined a deletion with lasting read errors.

**Fix.** An erasure still tries every host, but then needs only what a new message gets at the shard's replica floor: two copies with three hosts, and three with five.

**Cost.** While hosts refuse copies, also for a full disk, the other messages of the segment can have that few copies until a repair. With two hosts, an erasure needs both.

**Test.** `payload_is_erased_on_the_other_hosts_while_the_reads_of_a_minority_fail` in testing/sim/tests/scripted/erasure.rs.
