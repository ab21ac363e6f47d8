# Bug 613: An acknowledged `left` repeated after a subscription with a cursor

**Found by.** A model that tested the node's API.

**How it showed.** The ack succeeded, but the next subscription repeated `left`, and the peer stayed pending in the receipts.

**Cause.** The ack of an event has no effect while an earlier message is unacknowledged, and the cursor had hidden that message.

**Fix.** An ack with an `id` of a `left` includes the messages before it if the subscription's cursor has skipped them (`Membership::extend_ack`).
Any other ack of it stays in the node's memory, and a cursor that reaches the `left` now passes that too.

**Cost.** A membership whose cursor is ahead of its ack has one more allocation. An ack without an `id`, or with a session tag, still covers no message. Until those are acknowledged, the peer stays pending in the receipts,
and a restarted node repeats the `left`, which is delivered at least once.

**Failed attempt.** Extending every ack lost messages in 1% of the simulator's seeds, such as 214, 1002 and 1008. After a reconnect, a library's cursors include messages that the application
is still processing, and it acknowledges `left` when it is read. An application that then crashed never got those messages again.

**Test.** `only_an_ack_with_an_id_of_a_left_covers_the_messages_that_the_cursor_has_skipped` and `acknowledged_left_repeats_only_behind_a_repeated_message` in crates/connection/tests/dispatcher/acks.rs.
