# Bug 748: A worker that kept subscribing again never got a group back

**Found by.** A model that tested the fix of bug 739, which caused it.

**How it showed.** After one unacknowledged message, a shared worker that closed and subscribed again more often than every 60 s got no more messages of that group.

**Cause.** Each subscription inherited the unprocessed progress, and each `close` and `release` restarted the client's single handover timer.

**Fix.** The deadline is part of a group's progress, so it is set once and inherited. The timer expires each group separately.

**Cost.** The release of another group no longer extends a slow handler's 60 s.

**Test.** `test_unacknowledged_message_returns_to_a_worker_that_keeps_subscribing_again` in sdk/conformance, and sdk/python/tests/test_handover.py for the deadlines of several groups.
