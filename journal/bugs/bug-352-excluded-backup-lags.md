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

## If the load continues

The longest wait of a group was still 10 to 14 s after SIGTERM (measured, 8 runs) and after SIGKILL (2 runs). The log itself then keeps the slow disk's staged rows at their limit. So the backup appends nothing until its checkpoint ends,
is behind by up to the whole tail of the log, and needs up to two checkpoints for a snapshot.

**Fix**, from version 6 on. A follower is *required* if it has made no progress for 500 ms, and the other replicas that are up and not stalled are below the floor.

- The primary lets a required follower use the storage's headroom, which reaches to twice the limit. That ends when an entry commits without it.
- If its window is full of committed rows for 1.5 s, it gets a snapshot, which omits them.
- While checkpoints take over a second, a snapshot becomes durable as a record of the write-ahead log, as on a full disk (bug 302). That has all records, because a replay may have staged the unchanged ones differently.

| Attempt | Longest wait of a group (measured, one figure per run) |
|---|---|
| After a checkpoint of over 3 s, backups append only 8 MiB per checkpoint | 26 to 28 s in four runs, probably because some shards got no turn |
| The backup uses the headroom whenever the commit index stands still | 5.9 s, 5.2 s, under 5 s. But a member then spent the headroom instead of being excluded, and a later failure stopped the sends for over 10 s (simulated) |
| The primary grants the headroom with its retries | 7.5 s, 12.4 s. Slow syncs stretch the retry timeout to seconds |
| Faster retries to a required follower | Under 5 s in three runs. Not kept, because they would mark a disk with syncs of 2 s as stalled |
| **The primary grants it by the waiting time** | Under 5 s in three runs |

**Cost.** A required backup with a congested disk holds up to twice as many staged rows, 96 MiB at a low turnover. A slow disk writes a snapshot twice. The protocol has the new message `UseHeadroom`.

**Tests.** `sends_continue_when_a_host_dies_beside_a_disk_that_is_slower_than_the_load` in testing/sim/tests/scripted/slow_disks.rs, which fails under version 5, and
`snapshot_is_durable_without_a_checkpoint_only_while_checkpoints_are_slow` in crates/replication/src/snapshot/tests.rs. The simulator's checkpoints took at most three syncs, so it could not show the bug.
With every eligible snapshot forced into the log, 1,599 of 1,600 seeds passed. In the other, the checker of linearizability reached its limit of states.

## What remains (open)

The record is encoded in one step, so only a shard with up to 1 MiB of records gets these changes. A larger one still waits for the checkpoints. With the headroom alone, such shards waited 16.4 and 18.3 s instead of 12.5 and 14.3 s, and now 13.8 and 15.7 s (measured). A load that stays above the slow disk's rate also fills the headroom.

**Test.** tests/availability/test_slow_disks.py, expected to fail.
