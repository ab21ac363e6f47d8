# Bug 736: An ack beyond the events that were read blocked every later `ack_message`

**Found by.** A model that tested the API and the client libraries.

**How it showed.** A consumer read 1 of 10 buffered messages, called `ack_durably` for all 10, skipped the other 9, and acknowledged 11 to 15. In all three libraries, `close` succeeded with cursor 10.

**Cause.** An accepted ack marked the group's progress only up to the last event that had been read. The buffered events that it covered then counted as unprocessed, so `ack_message` waited for them.

**Fix.** An ack that the shard has accepted marks its whole range, also in a group of which no event has been read. The acks that follow from `ack_message` stay at or below the last event that was read, because the node refuses an ack without an ID beyond the last sequence that it knows.

**Cost.** One progress entry for each group that is acknowledged before its first event.

**Test.** `test_ack_message_continues_after_skipped_messages_that_an_ack_covers` in sdk/conformance. No test needs the upper limit of those acks.
