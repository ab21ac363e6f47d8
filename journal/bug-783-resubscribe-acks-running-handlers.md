# Bug 783: After a new subscription's first message, one earlier handler acknowledged the others' messages

**Found by.** A model that tested the fix of bug 780.

**How it showed.** A client read 1 to 5, subscribed again with the cursor 5, and read 6. `ack_message` of 1 acknowledged 5.

**Cause.** The first delivery dropped the earlier progress, and marked all sequences before it as processed.

**Fix.** That delivery adopts the earlier progress up to the cursor, in all three libraries.

**Limit.** `ack_message` of the first delivered message (6) still covers the cursor, even if an earlier handler is running. docs/clients.md now says so.
The library cannot tell that handler from one that has failed and whose message the cursor skips on purpose. Take two programs that read 1 to 5, subscribe again with the cursor 5, read 6, and call `ack_message` for it.
In one, the handlers of 1 to 5 are running, and the ack must wait. The other follows the recipe of 11f5469: it has committed 1 to 5 with their cursor, failed before their acks, and never gives them, so the ack must not wait.
The library gets the same calls from both, so no rule is right for both. A timeout would still cover a slower handler, and meanwhile the second program would count as stalled, so that its unread backlog could expire.

**Cost.** One integer per group.

**Test.** `test_earlier_handlers_stay_independent_after_the_next_subscription_delivers` in sdk/conformance.
tests/known_bugs/retries/ack_after_cursor_covers_running_handlers.py shows the limit, and is expected to fail.
