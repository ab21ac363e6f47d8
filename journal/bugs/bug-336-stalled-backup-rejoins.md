# 336: a stalled backup rejoined between two sends

**Found by** a model that checked its record of clients' requests. With syncs of 4 s on one of four hosts and a send per group every 9 s, the median send took 4 to 6 s, and some timed out.

**Cause.** A backup stopped counting as stalled once it had caught up, which an idle moment allowed. Its slow samples also delayed the retries that detect the next stall.

**Fix.** That of `bug-335-slow-backup-delays-sends.md`: a stall suspends the backup until its samples are fast, and a wait of 1.5 s that the others do not share needs no retries to count.

**Cost.** See 335.

**Test.** `stalled_backup_does_not_rejoin_between_sends` and `backup_that_stalls_repeatedly_stays_out_for_longer` in `testing/sim/tests/scripted/slow_disks.rs`. With real processes, the median send takes 23 ms (measured, one run).
