# Bug 757: A reconnect repeated the messages of an earlier subscription's running handlers

**Found by.** A model that tested the client libraries after the fix of bug 739.

**How it showed.** A shared worker closed its subscription, subscribed again, and lost its connection. Its running handlers' messages came again.

**Cause.** Only a second `subscribe` on one connection made the node ask for the groups. One during a disconnect also had a new `subscriber_id`, so the node did not give it the groups.

**Fix.** A client's successive shared subscriptions have one `subscriber_id`. While inherited handlers run, each connection subscribes without credit and then grants it, so the node first asks for all its groups, as in [bug 758](bug-758-closing-worker-keeps-all-groups.md).

**Cost.** Such a reconnect also moves the worker's other groups, after their acks.

**Test.** `test_next_shared_subscription_waits_for_running_handlers_through_a_reconnect` in sdk/conformance.
