# 1812: The fault tolerance in `status` ignores a full disk

**Found by.** A tester, which was a model.

**How it showed.** With one of five disks full, `status` said that the cluster can lose two more hosts. After one loss, the write quorum needs the full disk, and sends are refused.

**Cause.** The tolerance assumed that a shard continues with the remaining hosts, whose write quorum shrinks with them. A full replica without a substitute stays a member, so the smaller quorum needs it.

**Fix.** While a storage host is full, a whole write quorum of the others must survive. A first attempt required a write quorum of each shard's present replicas, which lowered the tolerance of a healthy cluster from two to one.

**Cost.** None.

**Test.** `status_counts_no_full_disk_among_the_tolerated_losses` in testing/sim/tests/scripted/disks.rs.
