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

## Removing the limit

One of the two programs above has to change, so the question is which rule breaks fewer programs, and how badly.

| Rule | Result |
|---|---|
| Refuse a `subscribe` whose cursor covers an unacknowledged delivery | Built first, in all three libraries. Two unrelated conformance tests failed, because they read without acks and resume with a cursor. It also refuses programs that use only `ack`, and those whose handlers do finish. Dropped |
| A cursor never covers a message that the same client has delivered | Chosen. Only a program that uses `ack_message` and never acknowledges some delivered message changes: its saved cursor stops, as after any missing ack, so messages repeat and none is skipped |

The first delivery now adopts all of the earlier progress, and the list of adopted cursors (bug 784) is gone. A wrong guess: adopting only up to the cursor lost track of the
handlers if a subscription in between had repeated some of their messages. The progress therefore keeps the last sequence of earlier subscriptions.
Messages that a compact group has replaced, and that no cursor skips, still need no ack.

**Tests.** Those with `independent` in their names in sdk/conformance/test_acks.py.
