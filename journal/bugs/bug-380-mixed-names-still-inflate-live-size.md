# Bug 380: Names of different lengths still made histories shrink too far

**Found by.** A model that attacked the fix of [bug 369](bug-369-long-names-inflate-live-size.md).

**How it showed.** 1,000 names of 250 bytes got large and short messages, and 30,000 names of 6 bytes got short ones. At three quarters full, 31 to 54% of the history stayed instead of 89%.
11f5469 kept 55%. With 200 and 10,000 groups it kept 87%, and this release 67 to 75%. No message that a member was owed was dropped.

**Cause.** That of 369: a segment's samples favor large rows. Both bounds of that fix are loose for this load.

**Fix** (`crates/storage/src/segment/key_size.rs`). The estimate for a segment is at most what its keys occupy in up to 16 evenly spaced blocks, scaled to all blocks, plus its index.
The writer counts those bytes, and a start decodes the same blocks, so a restart does not change the live size. A lost block is left out. The estimate can only be lower than before, and no format changes.
The two loads now keep 78 to 83% (3 runs) and 83 to 86% (2 runs), and a restart of each host dropped nothing. With short names only, the finder measured 83 and 87%.

**Rejected.** A field in the index changes a stored format. With an exact size only for the segments that this process has written, a restart would raise the live size, and could drop history without a send.

**Cost.** A start reads up to 16 blocks, usually 512 KiB, of each segment whose index suggests that keys take over a 32nd of it. That time was not measured.
[Bug 372](bug-372-split-keeps-mean-name-length.md) stays, because its error is in the replicated state.

**Test.** `long_keys_of_large_rows_do_not_inflate_the_estimate_before_or_after_a_restart` in crates/storage.
