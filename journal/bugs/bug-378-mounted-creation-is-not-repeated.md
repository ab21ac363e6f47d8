# Bug 378: One failed sync left a new mount point without a storage

**Found by.** A model that attacked the fix of [bug 370](bug-370-mounted-storage-cannot-start-empty.md), which caused it.

**How it showed.** After one I/O error during the creation, the node stored nothing until its restart.

**Cause.** The retry built the storage again, and took the logs that it had already moved for those of another volume.

**Fix.** The move is repeated by itself, for the files that remain.

**Cost.** None.

**Test.** `creation_in_a_mount_point_with_an_unwritable_parent_continues_after_an_error` in crates/storage/src/file/tests/damage.rs.
