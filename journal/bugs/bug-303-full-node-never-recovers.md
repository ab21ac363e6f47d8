# A node that had once had no free byte never freed any

**Found by** two models that tested the storage and the replicated core. One small disk of five stayed full after the whole backlog had been acknowledged, also after a restart.

**Cause.** The backup wrote through its reserve (`bug-302-full-backups.md`). Its checkpoint then took every byte that appeared, so neither the log nor a compaction could write. The first failed rewrite ended each compaction,
and a compaction started only when the log grew.

**Fix.**

- A full backup is paused, and keeps its reserve.
- A checkpoint waits unless it leaves half of the reserve, or of what is free (`admit_checkpoint`). Compactions run at full speed meanwhile.
- A full storage is congested only at twice the usual limits, so that it can apply the acks for which its checkpoint waits.
- Any change of the used space, such as a snapshot, starts a compaction, and a failed rewrite does not keep it from the segments that are dead.

**Cost.** A full storage may hold 96 MiB of rows in memory instead of 48.

**Tests.** `checkpoint_that_does_not_fit_leaves_the_free_space_to_the_log` in `crates/storage/src/file/tests/faults.rs`, and those of `bug-302-full-backups.md`.
