# Bug 729: An ignored `acknowledged` gap stopped a group's acks for good

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** A consumer ignored that gap, as the manual said. Its replicated ack stayed at 2, and `close` succeeded.

**Cause.** The libraries kept the gap as an unprocessed range.

**Fix.** They mark it as processed when they deliver it, because the shard has its ack. The manual's samples pass every event to `ack_message`.

**Cost.** None.

**Test.** `test_ack_message_continues_after_an_ignored_acknowledged_gap` in sdk/conformance.
