# Bug 701: Python calls from two threads took effect out of order

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** About 40 of 4,000 sends arrived before their predecessor, although a lock ordered the calls.

**Cause.** Another thread's call was deferred to the event loop, and the loop's own call was inserted at once.

**Fix.** Other threads append to one queue, and the loop's thread runs that queue before any call, ack, subscription or close of its own. `Subscription.close` uses the queue too.

**Cost.** None.

**Test.** `test_calls_of_two_threads_keep_their_order` in sdk/python/tests. Only Python has threads without a lock around the client's state.
