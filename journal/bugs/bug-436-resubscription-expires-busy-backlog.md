# Bug 436: A new subscription or worker gave a busy consumer `expired` gaps

**Found by.** A model that attacked the fix of bug 434.

**How it showed.** The consumer of [bug 435](bug-435-restart-expires-busy-backlog.md) subscribed again, or got a second shared worker, and lost 5 to 48 of 960 messages.

**Cause.** A group in the old subscription's unread window kept the time of that delivery. While it waited for its next turn it reported the subscriber's progress, but at the repeated delivery its idle time jumped back.

**Fix.** At a repeated delivery, a group keeps the last ack that the subscriber, or its holder, made while there was no room for it. Acks are attributed to holders at each flush, before the reports:
earlier that waited for the next change of a group, and their list could grow meanwhile.

**Rejected.** Starting the idle time again at each delivery. A consumer that crashes at one message would retain it for good.

**Cost.** None measured.

**Test.** `repeated_delivery_keeps_the_progress_of_the_wait_for_its_turn` in crates/member. Both variants of the finder's script pass.
