# Bug 380: Names of different lengths can still make histories shrink too far (open)

**Found by.** A model that attacked the fix of [bug 369](bug-369-long-names-inflate-live-size.md).

**How it shows.** 1,000 names of 250 bytes get large and short messages, and 30,000 names of 6 bytes get short ones. At three quarters full, 31 to 54% of the history stays instead of 89%.
11f5469 kept 55%. With 200 and 10,000 groups it kept 87%, and this release 67 to 75%. No message that a member is owed is dropped.

**Cause.** That of 369. Both of its bounds are loose for this load.

**Why it stays.** A segment's index does not have the size of its keys. These options were considered, and none was built:

- A field in that index changes a stored format.
- The exact size for the segments that this process has written. A restart would then raise the live size, which counts as growth, and could drop history without a send.
- Decoding a fixed sample of each segment's blocks, at its creation and at each start. That has no bias and needs no new format, so it may be possible. It adds reads that can fail or stall to each start.

**Test.** tests/known_bugs/disks/mixed_names_make_history_shrink_too_far.py, which is expected to fail.
