# Bug 797: On a busy event loop, Python and TypeScript subscriptions fell behind

**Found by.** A model that tested the fix of [791](bug-791-blocking-handlers-prevent-reconnect.md), which caused it.

**How it showed.** Beside a task that computed in slices of 30 ms, a connected consumer handled under 2 messages per second.

**Cause.** `receive` took any 25 ms since the last event for a blocking handler, and ran 16 more iterations of the event loop, however long they took.

**Fix.** No further iteration starts once `receive` has used a tenth of the handler's duration.

**Cost.** On a busy event loop, detecting a closed socket can take several handlers.

**Test.** `buffered_event_takes_one_iteration_of_busy_event_loop` in both libraries.
