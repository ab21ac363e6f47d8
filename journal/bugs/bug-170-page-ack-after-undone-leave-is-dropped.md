# Bug 170: After a start from images has undone a leave, a library drops a page's ack without an error (open)

**Found by.** A model that checked the side effects of the fix of [162](bug-162-late-ack-after-undone-leave.md), which caused it.

**How it shows.** A subscription reads 1 to 6, and its peer leaves. All nodes start from images that end at 1. The application reads the new messages 2 to 4 in a page, and calls `ack` with 4.
The cursor stays at 1, and `close` succeeds, in all three libraries. The messages stay owed. The node refuses the same ack from a new client or from `ack_durably`, and both report that.

**Cause.** A library sends no `ack` up to the highest sequence that it has read in a left group. It cannot tell a late ack of the lost messages from one of the page.

**Fix.** None was tried. Such an ack names no history, so sending it would bring back 162, which lost messages.

**Test.** `tests/exactly_once/test_cursors_after_images.py`.
