# `shards.damaged` kept the space that the rebuilt replicas needed

**Found by** a model that tested the storage. A half-full node that had lost both manifests became full, and stayed incomplete until the directory was deleted.

**Cause.** Nothing released the segments that were set aside.

**Fix.** They count as free space, and are deleted one by one when a write would otherwise reach the reserve (`remove_damaged_segments`). While the disk has room, they stay.

**Cost.** On a disk that fills, they are no longer there for an investigation.

**Test.** `storage_that_was_set_aside_yields_its_space_only_when_that_is_needed` in `crates/storage/src/file/tests/faults.rs`.
