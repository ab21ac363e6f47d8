# Bug 780: A new unshared subscription dropped the acks of running handlers

**Found by.** A model that tested the client libraries.

**How it showed.** A client read five messages, and subscribed again with the cursor 5 while their handlers ran. Their `ack_message` had no effect, and `close` succeeded.

**Cause.** The start of a subscription discarded the previous one's progress.

**Fix.** An unshared subscription keeps the progress of each group with running handlers until it delivers a message or a gap there, and names its history at each reconnect. From then on its own progress counts:
that covers the messages up to its cursor, and it delivers the others again.

**Rejected.** Continuing the earlier progress: a message that the application skips with the cursor would block all later acks.

**Cost.** One lookup in a map that is usually empty, per message and per ack.

**Test.** `test_handlers_acknowledge_after_their_client_has_subscribed_again_with_a_cursor` in sdk/conformance.
