# Bug 784: After two new subscriptions, an ack did not cover the older cursor

**Found by.** A model that tested the fix of bug 783.

**How it showed.** A client read 1, subscribed again with the cursor 1, read 2, subscribed again with the cursor 2, and read 3. `ack_message` of 2 saved nothing, and `close` succeeded.

**Cause.** A group's progress remembered only the last cursor that the next message's ack covers.

**Fix.** It keeps each such cursor until that is processed, in all three libraries.

**Cost.** One integer per subscription whose cursor is still unprocessed.

**Test.** `test_ack_after_a_cursor_covers_it_although_the_client_has_subscribed_again` in sdk/conformance.
