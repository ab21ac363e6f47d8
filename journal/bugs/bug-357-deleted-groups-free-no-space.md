# Bug 357: Deleting groups with large records freed no space for a refused group

**Found by.** A model that attacked the storage fixes.

**How it showed.** 760 groups with 1,000 admins each were deleted, and a backlog of half the quota still got `storage_full`.

**Cause.** Only a checkpoint frees deleted records. One was requested on a full disk, but not while a group was refused for its share, and deletions add too little log to make one due.

**Fix** (`crates/storage/src/scheduler/mod.rs`). A host that limits a share starts a checkpoint once its live size, without the rows in memory, is a 128th of the capacity below that of the last one.
A deleted group's admins count toward the live size for as long as its record has them, so the ack of its last `left` shows as shrinkage too. A backup is told of a refusal each time that its disk has become scarce, not only the first.

**What failed.** An earlier attempt was given up because of its test, in which no time passed between the creations. No checkpoint had staged the records, so they did not count, and the backlog had taken their space already.
Checkpointing on every scarce disk that shrinks made `short_messages_in_many_groups_displace_their_history` fail, probably because each checkpoint stores the names again.

**Cost.** After a refusal, one more checkpoint per 128th of the capacity that is freed, and at most one per second, until the disk is under three quarters full.

**Test.** `deleted_groups_make_room_for_a_refused_backlog` in crates/shard/tests/host/quotas.rs.
