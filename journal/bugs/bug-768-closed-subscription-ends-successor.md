# Bug 768: A closed subscription that was taken over ended its successor

**Found by.** A model that tested the client libraries and commands.

**How it showed.** A shared worker closed its subscription with a handler running, and another process took over. After a restart of the node, the worker reconnected first, and the successor failed with `taken_over`.

**Cause.** A closed subscription with running handlers subscribed on each new connection, also after the node had ended it.

**Fix.** No subscription subscribes again after an error of the node.

A client that is disconnected during the takeover gets no error, so it could still win the race after a restart, with an open subscription too. Session IDs grow across restarts, so a library now takes one just before its first `subscribe`,
and names it in `resume` at each reconnect. A subscription that began with `takeover` replaces resumed ones with a lower ID, and never a new one.

**Rejected.** A durable record of the displaced `subscriber_id`s: the node does not know a subscriber that is disconnected, and the record needs a sync per takeover.

**Cost.** One small command per `subscribe`, without a round trip. The earlier subscriber gets events until its successor is back.

**Test.** `test_closed_subscription_that_was_taken_over_does_not_subscribe_again` and `test_subscriber_that_has_missed_a_takeover_does_not_end_its_successor` in sdk/conformance;
`resumed_takeover_replaces_only_subscriptions_that_have_started_earlier` in crates/connection.
