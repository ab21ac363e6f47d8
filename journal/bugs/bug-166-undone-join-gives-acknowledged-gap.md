# Bug 166: After a restore had undone a leave and a join, a subscriber got an `acknowledged` gap

**Found by.** A model that tested backup and restore.

**How it showed.** A subscriber read 1 to 10, left, and joined again at 16. After the restore of a backup from sequence 5, it got the gap 11 to 15 as `acknowledged`, which suggests a second subscriber.

**Cause.** The ack of `joined` is a position after 15. The shard had skipped before it first served, so no fork point lowered it. The restored membership includes the skipped 11 to 15, and the library's cursor was 10.

**Fix.** Each library drops an `acknowledged` gap that ends before the last `joined` that it has read, because its own ack of that event has caused it. A fork point lowers that bound.
A client that passes the cursor 10 itself still gets the gap, as docs/api.md says for a cursor below an earlier ack.

**Rejected.** Reporting it as `lost` in the node, which cannot tell which part of the range another subscriber has acknowledged.

**Cost.** One integer per group.

**Test.** `test_undone_leave_and_join_give_no_acknowledged_gap` in sdk/conformance.
