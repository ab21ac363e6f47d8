# One segment that could not be opened disabled the storage

**Found by** a model that tested the storage, with `EUCLEAN` from `open` of one segment. The node reported a full disk, and completed no more checkpoints.

**Cause.** Only `NotFound` and `EIO` from `pread` counted as damage. Any other error was retried forever at the front of the engine's queue.

**Fix.** Since a failed read no longer deletes anything (`bug-301-read-errors-delete-segments.md`), every error makes the block a hole, except a shortage of descriptors or memory. That also holds at the start for segments of rows.
An unreadable segment of the *state* still ends the start with its cause, because lost state is discarded.

**Cost.** None.

**Test.** `segment_that_cannot_be_opened_is_a_hole_until_it_can` in `crates/storage/src/file/tests/damage.rs`.
