# 1703: One prefix's ack removed another prefix's `long_absence`

**Found by** a tester (a model) of the clients, on release 0.5.0.

**How it showed.** A service acknowledged its notice after it had closed its subscription, or after a reconnect. Another service, which had crashed, never got its own. `listen GROUP` had the same effect, and so had the ack of a first notice after a second was written.

**Cause.** The ack names neither a notice nor a prefix. The node applied it to the latest notice, and to every prefix if the caller had no subscription.

**Fix.** The node keeps a queue of the notices that it has written, each with its subscriber, prefix and number. An ack takes that subscriber's oldest one, and confirms the prefix only if no newer drop has followed. An ack on a new connection waits for the `subscribe` that names its `subscriber_id`. The libraries send one ack per notice, and `listen` with groups sends none.

An ID in the event would be exact, but changes the public `Event` and the binary subprotocol. With the queue, every doubt ends in a repeated notice. Giving an ack from any connection to the only waiting prefix was rejected: after a restart of the node, one service's late ack would confirm another's.

**Test.** `ack_of_long_absence_without_a_subscription_covers_only_its_own_prefix` and `each_long_absence_needs_its_own_ack` in crates/connection/tests/dispatcher/prefixes.rs, and `test_listen_to_one_group_confirms_long_absence_for_no_prefix` in tests/notices.

**Cost.** A notice that was lost with its connection absorbs one later ack, so the next notice of that client comes once more.
