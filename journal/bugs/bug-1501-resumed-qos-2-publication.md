# 1501: A resumed QoS 2 publication completes, and is never saved

- **Found by** a tester (a model), with real nodes. A session that resumed with a Session Expiry Interval of 0 got PUBREC for publications that were not saved.
- **Cause:** A connection that saves nothing took every open identifier for its own repetition, also the inherited ones.
- **Fix:** A connection that inherits an open publication uses the stored idempotency keys. See [the rework](../mqtt-connection-rework.md).
- **Test:** `repeated_publication_of_an_earlier_connection_is_sent_with_its_key` in crates/mqtt.
- **Cost:** None.
