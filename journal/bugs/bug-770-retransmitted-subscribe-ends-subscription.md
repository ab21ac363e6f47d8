# Bug 770: A client's own late `subscribe` ended its subscription

**Found by.** A model that tested the client libraries and commands.

**How it showed.** A client subscribed at the start of a 17 s partition, abandoned that connection and subscribed on another. The first command then arrived, and the subscription failed with `taken_over`.

**Cause.** That of [bug 636](bug-636-retransmitted-send-follows-later-send.md). A `subscribe` had no check of its client at all.

**Fix.** A `subscribe` beside another subscriber has the same check as a change. That check sees only a proxy, so a connection with a session also cannot displace a later one with the same `subscriber_id`, and a library keeps one ID for all its subscriptions.

**Cost.** One round trip for such a `subscribe` after 100 ms without input.

**Test.** `retransmitted_subscribe_takes_over_only_if_its_socket_is_open` in crates/connection, and `test_late_subscribe_of_an_abandoned_connection_displaces_nothing` in sdk/conformance.
