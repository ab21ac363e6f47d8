# Bug 715: An ack for one unavailable shard failed the whole subscription

**Found by.** A model that tested the leads of earlier tests.

**How it showed.** `subscribe` timed out after the application had acknowledged its stored cursors.

**Cause.** The libraries withheld the first `subscribe` until every ack request was answered, and repeated those without limit.

**Fix.** They wait only while acks are being answered, for at most 1 s after the last one.

**Cost.** A group whose ack is still open may repeat the messages that it covers, unless the subscription has its cursor.

**Test.** `test_unanswered_ack_does_not_hold_back_the_subscription` in sdk/conformance.
