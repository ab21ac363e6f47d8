# Bug 370: A node could not start with an empty or damaged storage on a mount point

**Found by.** A model that attacked the fix of bug 333.

**How it showed.** With a new volume at `shards/`, or one that had lost its manifests, each start ended with "Device or resource busy". Behind a link whose target was absent, the node ran and stored nothing.

**Cause.** Creating a storage and setting one aside both renamed its directory. Only a link with an existing target was followed.

**Fix.** If the directory cannot be renamed, its logs, manifests and segments move to `damaged/` inside it. A new storage is built in `new/`, and its manifests move up last, so a crash leaves it whole or without a manifest.
It never replaces the files of a volume that was mounted after the start. A link's absent target is created.

**Cost.** None.

**Test.** `mount_point_without_a_manifest_starts_empty_and_keeps_its_files` and the two tests after it in crates/storage/src/file/tests/damage.rs.
