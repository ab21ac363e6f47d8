# 1216: One backup whose reads hung stalled every new copy of its shard

**Found by.** A tester, which was a model, on real nodes.

**How it showed.** A drain of 19 MiB took over 70 s instead of one, beside three healthy sources.

**Cause.** That backup accepted requests for rows and never answered. After each timeout it had the fewest requests, so it was asked again, with a longer timeout.

**Fix.** A host with a read that has taken 5 s declines further requests as busy. After 10 s more it gives up its replicas, as in [1214](bug-1214-replica-stays-on-unreadable-disk.md).

**Cost.** The request that reveals the hang still waits for its timeout of 10 s.

**Test.** `backup_whose_reads_stall_delays_a_new_copy_by_one_timeout` in testing/sim/tests/scripted/disks.rs.
