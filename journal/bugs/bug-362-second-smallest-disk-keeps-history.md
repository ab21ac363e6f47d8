# Bug 362: Beside a disk that the history had outgrown, the next smallest one refused sends

**Found by.** The model that fixed bug 356, with a tester's probe of unequal quotas.

**How it showed.** With quotas of 24, 48 and three times 256 MiB and no fault, history filled the second disk, and all sends were refused for a minute.

**Cause.** The growth of the smallest disk is exempt (bug 342), so it had nothing to drop. It therefore counted toward the write quorum with the least to drop, in place of the second disk, which the commits need.

**Fix** (`compute_lasting_space` in `crates/replication/src/live_size.rs`). That quorum takes a replica whose live data exceeds its capacity only if the others are too few.

**Cost.** History gives way at three quarters of the second disk, as documented, instead of a minute after it is full.

**Test.** `history_gives_way_on_the_second_smallest_disk_after_it_has_outgrown_the_smallest` in testing/sim/tests/scripted/disks.rs.
