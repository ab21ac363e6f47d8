# 1724: An ack of `long_absence` confirms a prefix whose notice was discarded unread

- **Found by** a tester (a model), with real nodes, as a regression of the fix of 1703.
- **Cause:** The ack took its connection's oldest notice, which the library had dropped with its subscription.
- **Fix:** An ack confirms nothing while its connection has an unacknowledged notice of another prefix. Both then repeat.
- **Test:** `one_ack_of_long_absence_after_subscriptions_of_two_prefixes_confirms_neither` in crates/connection.
