# Bug 768: A closed subscription that was taken over ended its successor

**Found by.** A model that tested the client libraries and commands.

**How it showed.** A shared worker closed its subscription with a handler running, and another process took over. After a restart of the node, the worker reconnected first, and the successor failed with `taken_over`.

**Cause.** A closed subscription with running handlers subscribed on each new connection, also after the node had ended it.

**Fix.** No subscription subscribes again after an error of the node.

**Open.** A client that is disconnected during the takeover gets no error, so it can still win the race after a restart, as an open subscription can.
A fix needs a durable record of the displaced `subscriber_id`s, and was not attempted. tests/known_bugs/retries/disconnected_subscriber_ends_successor.py shows it.

**Test.** `test_closed_subscription_that_was_taken_over_does_not_subscribe_again` in sdk/conformance.
