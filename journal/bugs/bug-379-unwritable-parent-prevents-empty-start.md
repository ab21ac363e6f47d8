# Bug 379: A storage in an unwritable parent directory could not start empty

**Found by.** A model that attacked the fix of [bug 370](bug-370-mounted-storage-cannot-start-empty.md).

**How it showed.** An unprivileged node whose `shards` linked to a volume in a directory of root exited at every start after the loss of its manifests.

**Cause.** Only "Device or resource busy" counted as a directory that cannot be renamed, but the parent's permissions are checked first.

**Fix.** A denied permission and a read-only parent count too.

**Cost.** None.

**Test.** That of [bug 378](bug-378-mounted-creation-is-not-repeated.md).
