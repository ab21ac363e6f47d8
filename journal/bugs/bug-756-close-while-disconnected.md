# Bug 756: A shared worker that closed while it was disconnected did not wait for its handlers

**Found by.** A model that tested the client libraries after the fix of bug 744.

**How it showed.** `close` succeeded at once during a disconnect of 0.5 s. The handlers' acks were lost, and another worker got their messages.

**Cause.** The libraries recorded the running handlers only if the subscription was active on a connection.

**Fix.** They record them for any subscription that has started.

**Cost.** Such a `close` waits for the handlers, within its timeout.

**Test.** `test_worker_that_closes_while_disconnected_waits_for_its_handlers` in sdk/conformance.
