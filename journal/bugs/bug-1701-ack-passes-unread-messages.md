# 1701: An ack passed the messages that an earlier cursor had skipped

**Found by** a tester (a model) of the clients, on release 0.5.0.

**How it showed.** A client subscribed with the cursor 990 and read one message. It subscribed again without a cursor, and acknowledged message 1. All three libraries sent the ack 990, and the shard dropped 989 unread messages.

**Cause.** A group's progress outlives subscriptions, and took every sequence that was not running in a handler for processed.

**Fix.** The progress also lists the ranges that a cursor has skipped. An ack passes one only together with a later processed message, and only while the latest delivery is beyond it. A delivery or a cumulative ack removes a sequence from that list.

One bound for all skipped ranges was tried on paper. It fails for a second cursor between the first and the ack, which splits the range.

**Test.** `test_ack_passes_no_message_that_only_an_earlier_cursor_has_skipped` and `test_cursor_counts_only_once_the_next_message_is_acknowledged` in sdk/conformance/test_acks.py, and a seeded test in crates/client/src/progress.rs. The simulator's application acknowledges cumulatively and in order, so it could not reach this.
