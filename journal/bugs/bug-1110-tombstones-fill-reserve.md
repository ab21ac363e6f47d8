# 1110: Message deletions on full disks stopped every shard

**Found by.** A tester, which was a model.

**How it showed.** After about 350,000 deletions of small messages, three disks of 64 MiB had no free byte, and reads, acks and purges failed.

**Cause.** A deletion checked no space, but its tombstone grows the group's record. The checkpoint then no longer fitted, and the log took the reserve.

**Fix.** A deletion needs free space, and the growth of the records counts as used before a checkpoint has stored it. [The design](../space-for-records.md) has the alternatives, and what is left.

**Cost.** On a full disk, a message cannot be deleted until a purge or an ack has freed space.

**Test.** `tombstones_stop_growing_when_the_disk_is_full` in crates/shard/tests/host/full_disks.rs.
