# Bug 739: A client's next shared subscription repeated the messages of running handlers

**Found by.** A model that tested the connections.

**How it showed.** A worker closed its subscription and subscribed again while a handler ran. Another worker got that handler's message.

**Cause.** The new subscription replaced the state that delayed the `unsubscribe`. The node also moved a connection's groups at once when it subscribed again.

**Fix.** The library omits that `unsubscribe`, and the new subscription inherits the handlers' progress. The node keeps the worker and asks it to release all its groups, so each resumes after its handlers' acks.

**Cost.** Messages that the application never acknowledges return after 60 s instead of at once. If the connection also breaks meanwhile, they repeat.

**Rejected.** Continuing as after a reconnect: a failed handler's message would never return, and a cumulative ack would lose it. Delaying the `subscribe`: it times out after 10 s.

**Test.** The two `test_next_shared_subscription_*` tests in sdk/conformance, and `next_subscription_of_a_connection_is_asked_to_release_all_its_groups`.
