# Bug 257: `init` refused a new data directory with an empty volume at `shards/`

**Found by.** A model that attacked the fix of bug 370.

**How it showed.** `init` exited with "has an identity or a storage", although the directory had no file.

**Cause.** Any existing `shards` counted as a storage.

**Fix.** It does not count if it is a directory with no entry other than `lost+found`.

**Cost.** None.

**Test.** `volume_for_the_shards_is_refused_only_if_it_has_files` in crates/node.
