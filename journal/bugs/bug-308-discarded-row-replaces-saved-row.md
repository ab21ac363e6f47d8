# A compaction let a discarded row replace a saved one

**Found by** a model that tested copies and conversions. A deleted name started again at sequence 1 instead of 6, after its former primary had returned with a slow disk.

**Cause.** A compaction reads with the masks of completed checkpoints. A row that a snapshot had discarded, but only in a staged mask, was classified as live, and replaced the older row of its key.

**Fix.** A row under a staged mask, a running checkpoint's mask, or a mask that has completed since the rewrite started replaces nothing (`apply_liveness`). This holds for every kind of row.

**Cost.** None.

**Test.** `discarded_row_replaces_no_older_row_in_a_compaction` in `crates/storage/tests/segments/damage.rs`.
