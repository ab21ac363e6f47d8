# 1418: Undone segments occupy the former storage nodes' disks after a restore (open)

**Found by** a tester, a model, on real nodes.

**How it showed.** Disks that had taken 50 MiB of messages took 20 MiB after the restore.

**Cause.** A copy of another history stays in quarantine for seven retention periods.

**What failed.** A crowded holder's copies from before the restore were released at once, if all segments of their shard were readable. The disks still took 20 MiB, probably because a holder sheds only once a minute, and only above three quarters of its capacity. That change was undone.

**Not tried.** Releasing them at the holder's first report. They may be the last copies of the messages that the restore has undone.

**Test.** `test_former_storage_node_deletes_the_segments_that_a_restore_has_undone` in tests/durability/test_undone_histories.py is expected to fail.
