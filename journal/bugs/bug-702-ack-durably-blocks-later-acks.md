# Bug 702: After one `ack_durably`, later acks of the group were dropped

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** In all three libraries, `close` succeeded with cursor 1 after acks up to 5. A shared group took 60 s to move.

**Cause.** `ack_durably` was an ordinary call and never marked the group's progress, so `ack_message` waited for that message for good. So did an `ack` beyond the received messages.

**Fix.** Every ack marks the progress. One of a delivered message does so at the call, and the outcome of its failure is then unknown. Any other may be invalid, so it marks what has been delivered once the shard has accepted it.

**Cost.** An `ack_durably` of a delivered message is written twice.

**Test.** `test_ack_message_continues_after_ack_durably`, `test_ack_message_continues_after_an_ack_beyond_the_received_messages` and `test_ack_durably_lets_a_shared_group_move` in sdk/conformance.
