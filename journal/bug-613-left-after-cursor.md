# Bug 613: An acknowledged `left` repeated after a subscription with a cursor

**Found by.** A model that tested the node's API.

**How it showed.** The ack succeeded, but the next subscription repeated `left`, and the peer stayed pending in the receipts.

**Cause.** The ack of an event has no effect while an earlier message is unacknowledged, and the cursor had hidden that message.

**Fix.** The ack of a `left` includes the messages before it if the subscription's cursor has skipped them (`Membership::extend_ack`).

**Cost.** A membership whose cursor is ahead of its ack has one more allocation. An ack with a session tag is not extended in its call, because a retry must equal it; a report saves the rest.

**Test.** `ack_of_a_left_covers_the_messages_that_the_cursor_has_skipped` in crates/connection/tests/dispatcher/acks.rs.
