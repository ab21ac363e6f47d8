# Bug 782: A disconnected subscriber ended a successor that had started without `takeover`

**Found by.** A model that tested the fix of bug 768.

**How it showed.** The successor had subscribed again, had needed no takeover, or was a second shared worker. After a restart of the node, it ended with `taken_over`.

**Cause.** [768's fix](bug-768-closed-subscription-ends-successor.md) let only a takeover replace an earlier subscription.

**Fix.** Each open subscription resumes with `takeover`. An earlier one that excludes it had already lost when it started.

**Cost.** None.

**Test.** `test_subscriber_that_has_missed_a_takeover_does_not_end_its_successor` in sdk/conformance.
