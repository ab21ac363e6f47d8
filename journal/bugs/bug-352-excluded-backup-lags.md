# Bug 352: Beside a slow disk, one SIGTERM stopped sends for 25 s

**Found by.** A model that tested the fixes for disks.

**How it showed.** One disk of three could write 5 MB/s under a load of 7 MB/s, and was excluded from the write quorum (bug 335). After SIGTERM of a healthy host, groups saved no send for 22 to 27 s.

**Cause.** The excluded backup fell behind the log, and needed snapshots. A snapshot is durable only after a checkpoint of all staged rows, and the filling of holes kept those at the limit of 48 MiB,
at which appends wait too. The stopping node left although the floor needed it.

**Fix.** Once a checkpoint has taken a second, holes are filled only up to 8 MiB of staged rows. A stopping member waits, within the 6 s of its handover, while a shard would be below its floor without it and
the target can reach the floor.

| Longest wait of a group (measured) | |
|---|---|
| Before | 21.9 s |
| With the limit on staged rows | 10.6 s, 12.2 s |
| With the wait too | 3.3 s, 4.0 s |

**Rejected.** The same limit for the log. Spares receive committed entries too, so ordinary disks under load would fall back to snapshots.

**Cost.** A copy to a slow disk takes more checkpoints. A stop takes a query to the controllers, and up to 6 s while a replica joins. After a crash, the commits still wait for the slow disk's checkpoints: about 12 s here.

**Test.** `copy_to_a_slow_disk_does_not_delay_the_log` in testing/sim/tests/scripted/backlog_copies.rs, and `stopping_member_waits_for_the_replica_that_the_floor_needs` in drains.rs.

## What remains (open)

If the load continues, the longest wait of a group is 10 to 14 s after SIGTERM (measured, 7 runs) and after SIGKILL (2 runs). The log itself then keeps the slow disk's staged rows at their limit, and a snapshot waits for up to two such checkpoints.

**Tried, and not kept.** After a checkpoint of over 3 s, backups appended only 8 MiB per checkpoint. The longest wait rose to 26 to 28 s (4 runs), probably because some shards then got no turn to append,
and `copy_to_a_slow_disk_does_not_delay_the_log` failed.

**Not tried.** Making such a snapshot durable through the write-ahead log, as after an upgrade (bug 302).

**Test.** tests/availability/test_slow_disks.py, expected to fail.
