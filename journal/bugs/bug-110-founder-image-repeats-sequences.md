# Bug 110: After a start from the first node's early image, cursors without `cluster_id` skip messages

**Found by.** A model that tested the known limitations.

**How it shows.** The first node starts from an image from before the second one joined, and every other disk is empty. That is a new cluster. An old cursor of 3 skips its messages 1 to 3.

**Cause.** A cursor is a bare number, and no disk knows of the first cluster.

**No fix.** The disks are exactly those from which the first cluster grew, so the nodes must behave as a new cluster does: its groups start at 1, and it accepts a cursor without `cluster_id` for any message that exists,
since an application may have read that message in a history page. The manual of 11f5469 promises both. Starting at a number from the clock, or requiring `cluster_id`, would break the programs that follow it.
The only evidence is the application's `cluster_id`, which is checked when it is given. The client libraries check it at each reconnect.

**Test.** tests/exactly_once/test_cursors_after_images.py, which is expected to fail.
