# Under steady writes, the scrub never returned to older segments

**Found by** a model that tested the storage. With 800 KB/s of sends, a flipped bit in an old segment was not found after the scrub had read twice the storage's size.

**Cause.** A pass ended when no segment had a higher ID, and new segments always had one.

**Fix.** A pass consists of the segments that existed at its start.

**Cost.** None.

**Test.** `pass_ends_although_segments_are_written_faster_than_they_are_read` in `crates/storage/src/engine/scrub.rs`.
