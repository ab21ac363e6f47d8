# Bug 799: `close` fails for the saved acks of left groups (open)

**Found by.** A model that checked the side effects of the fix of [162](bug-162-late-ack-after-undone-leave.md), which caused it.

**How it shows.** A client has acknowledged all messages of a group and left it. All storage nodes restart, and the group's shard is unavailable when the client reconnects.
`close` ends as unknown in all three libraries, although every ack was saved. Nothing is lost.

**Cause.** A library repeats the final ack of each left group in each new history, because it cannot tell a restart from a start from images. `close` waits for those acks.

**Fix.** None was tried. The fix of 162 stays, because that bug lost messages.

**Test.** `tests/exactly_once/test_acks_of_left_groups.py`.
