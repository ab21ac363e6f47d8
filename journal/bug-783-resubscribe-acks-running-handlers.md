# Bug 783: After a new subscription's first message, one earlier handler acknowledged the others' messages

**Found by.** A model that tested the fix of bug 780.

**How it showed.** A client read 1 to 5, subscribed again with the cursor 5, and read 6. `ack_message` of 1 acknowledged 5.

**Cause.** The first delivery dropped the earlier progress, and marked all sequences before it as processed.

**Fix.** That delivery adopts the earlier progress up to the cursor, in all three libraries.

**Limit.** `ack_message` of the first delivered message (6) still covers the cursor, even if an earlier handler is running. docs/clients.md now says so.
The library cannot tell that handler from one that has failed and whose message the cursor skips on purpose. Waiting for it would block the group's acks for good.

**Cost.** One integer per group.

**Test.** `test_earlier_handlers_stay_independent_after_the_next_subscription_delivers` in sdk/conformance.
tests/known_bugs/retries/ack_after_cursor_covers_running_handlers.py shows the limit, and is expected to fail.
