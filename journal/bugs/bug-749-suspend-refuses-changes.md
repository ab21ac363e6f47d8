# Bug 749: After a system suspend, a healthy node refused a client's changes

**Found by.** A model that tested the client libraries after the fix of bug 602, which caused it.

**How it showed.** After an emulated suspend of 12 s, up to 200 of 200 sends with a timeout of 10 s were refused at once because their deadline had passed, in each library.

**Cause.** A library extrapolated both bounds of the node's clock with its monotonic clock, which omits a suspend. The node's clock includes it.

**Fix.** The upper bound advances by the greater of the monotonic clock's and the wall clock's elapsed time, also during a sample's round trip.
A suspend therefore widens the bounds, and a change waits for a new sample if they are further apart than its timeout.
The deadline is still the lower bound, which reads no wall clock, so a step of that clock cannot extend it.

**Cost.** Two reads of the wall clock per change, and one round trip after a suspend or a forward step. Not measured.
Until the next sample, a suspend that is shorter than the timeout reduces the time in which the node must start a change.
A change that was written before a suspend is still refused if its timeout elapses during the suspend.

**Rejected.** A node clock that omits a suspend: it is wrong if only one of two machines is suspended. Waiting for each overdue sample: it misses changes within 5 s of the last sample.

**Test.** sdk/conformance/test_suspend.py. For a suspend during a sample's round trip, `change_waits_for_a_sample_that_was_requested_after_a_suspend` in crates/client/src/clock.rs, and its equivalents in sdk/python/tests/test_clock.py and sdk/typescript/test/clock.test.ts.
