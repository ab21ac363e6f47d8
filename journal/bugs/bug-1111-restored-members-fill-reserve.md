# 1111: Purges or deletions of groups with archived members on full disks stopped the shard

**Found by.** A tester, which was a model.

**How it showed.** After a few hundred of 1,800 purges of groups with 1,000 archived members each, the shard was unavailable, also after a restart.

**Cause.** Both calls first restored every archived member, whatever the space. The records outgrew the room for a checkpoint, and the log took the reserve.

**Fix.** A purge without room leaves the members in the archive, and takes effect on each at its restore. Other calls that need a whole group get `storage_full`. Returning peers and single leaves share a bounded overdraft. [The design](../space-for-records.md) has the alternatives, and what is left.

**Cost.** The deferred purge needs protocol version 6. On a full disk, a group with archived members cannot be listed, and one with more than fit into the overdraft cannot be deleted. Beyond the overdraft, a returning peer waits for space.

**Test.** The last three tests in crates/shard/tests/host/full_disks.rs. A shard that 0.5.0 has stopped does not always recover with the upgrade alone, which tests/upgrades/test_stopped_by_full_disks.py shows.

## Clusters that 0.5.0 has already stopped

Six sets of disks of 40 MiB were saved after 0.5.0 had run the purges, and each build was started on copies of them (measured, one run each).

| Build | The shard serves purges | It also takes sends |
|---|--:|--:|
| Before | 2 of 6, counting one that `status` showed as available | 1 |
| With the changes below | 4 | 1 |
| Also cutting the unused end of the other log file when the log cannot grow | 4 | 1 |

**Cause.** Every disk had 4 to 8 MiB free, and a checkpoint of 6 to 9 MiB waited. The logs differed, the restart kept only 256 KiB of them in memory, and a snapshot became durable only with a checkpoint. So no epoch was activated, and no purge could be logged.

**Fix.** The [logged snapshot](bug-302-full-backups.md#clusters-that-11f5469-has-already-deadlocked) now serves every replica that starts on a full disk, until its first checkpoint ends. A scarce disk keeps as much of the replayed log as a running replica, so a follower that is only behind needs no snapshot. On a full disk, the replayed log no longer counts toward congestion: on disks of real size, the log reaches that limit of 192 MiB before it has taken the reserve (by reading, and in a unit test).

**Still open.** In two sets, a member of the configuration had no free byte, and lacked about 1 MiB of entries. Cutting the other log file gave it 112 and 208 KiB, which did not suffice, so that was removed again. Such a disk can store nothing unless it drops its state or rows, which leaves one copy of confirmed data. Its records have also grown beyond what the disk can hold twice. In three other sets, the restored members take the space that the purge frees, until they are archived again after a retention period.

**Two further attempts** ran on six new sets with 1,100 purges (measured, one run each). None was kept.

| Attempt | Result |
|---|---|
| On a full disk, archive the restored members without waiting, half a MiB of log per checkpoint | No set served. Five had a disk without a free byte, so nothing could be logged. Where the shard served after the next step, it archived about 1,000 of over 400,000 members in 70 s, while checkpoints still waited |
| A replica without a free byte drops its copy, here by deleting its directory | Four of those five then answered, but only with `storage_full`: another disk's checkpoint of 4 to 16 MiB still did not fit. The fifth had two such disks |

In the sixth set, every disk had 5 to 7 MiB free, and both backups waited to checkpoint a snapshot of 7.4 MiB. By reading, each had completed its first checkpoint before the snapshot arrived, so that was not logged. Logging it on every full disk could take the reserve of a running one.

**Cost.** A snapshot to a replica that has just started on a full disk encodes the state three times, and its differences are written twice.

**Tests.** `log_that_an_earlier_run_has_filled_congests_no_full_storage` in crates/storage/tests/segments/scheduler.rs, and the logged snapshot's test in crates/replication/src/snapshot/tests.rs.
