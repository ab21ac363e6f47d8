# Bug 221: The upgrade moved a linked storage

**Found by.** A model that tested the public documents.

**How it showed.** `shards/` was a symbolic link to a larger disk. The conversion replaced the link by a directory on the small disk.

**Cause.** The conversion was written beside the link, and renamed over it.

**Fix.** The conversion follows the link, and the storage measures the disk of its target. A mount point cannot be renamed, so that is refused before the
conversion, with the remedy in the message.

**Cost.** None.

**Test.** `linked_storage_is_converted_at_its_target_also_after_an_interruption` in crates/storage.
