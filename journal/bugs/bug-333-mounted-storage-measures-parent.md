# 333: a mounted storage measured its parent's file system

**Found by** a model that tested the operator's procedures. With `shards/` as a mount point below a small file system, a third of the history was erased on a disk that was 10% full.

**Cause.** The capacity came from the parent directory, because the storage's own may not exist yet.

**Fix** (`crates/storage/src/file/capacity.rs`). The parent is measured only if the storage's directory cannot be.

**Cost.** None.

**Test.** `space_is_that_of_the_storage_if_it_is_a_mount_point` in `crates/storage/src/file/tests/faults.rs`.
