# Bug 716: A refused takeover left a subscriber that nobody read

**Found by.** A model that tested the leads of earlier tests.

**How it showed.** After a takeover with a wrong `cluster_id`, a standby got `subscriber_exists`, and nobody received messages.

**Cause.** The library ended its own earlier subscription only locally. It also replaced the progress table, so the acks of running handlers were dropped.

**Fix.** It writes `unsubscribe` before the takeover. Acks apply to the previous subscription's progress until the new one has started.

**Cost.** A client's own subscription ends even if its takeover is refused.

**Test.** `test_refused_takeover_leaves_no_subscriber_and_loses_no_ack` in sdk/conformance, for Python and TypeScript.
