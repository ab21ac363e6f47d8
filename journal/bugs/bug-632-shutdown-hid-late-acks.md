# Bug 632: Embedded `shutdown` succeeded although the acks after a drain were dropped

**Found by.** A model that tested embedding after the fix of bug 610.

**How it showed.** `peer drain` stopped the node while the program was behind. The program acknowledged 30 buffered messages, `shutdown` returned `Ok`, and the cursor was 5.

**Cause.** A closed command queue dropped acks without a record, and `shutdown` returned the stored result of the stop.

**Fix.** The queue records every ack that it drops, and `shutdown` checks that after the stop.

**Cost.** None known.

**Test.** `shutdown_reports_an_ack_that_followed_an_earlier_stop` in crates/node/tests/cluster.rs.
