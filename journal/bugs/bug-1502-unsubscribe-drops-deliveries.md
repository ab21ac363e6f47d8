# 1502: An UNSUBSCRIBE or an expiry drops started deliveries, and a pending UNSUBSCRIBE hides gaps

- **Found by** a tester (a model), with real nodes. After an UNSUBSCRIBE and a lost connection, unacknowledged messages were gone without a notice. An expired message at QoS 2 got only a PUBREL.
- **Cause:** The edge removed the filter once its messages were delivered, not acknowledged. The connection dropped the notices of groups that its own list lacked.
- **Fix:** The record keeps an ended filter until its acks. The connection has no list of filters, and a started delivery at QoS 2 does not expire. See [the rework](../mqtt-connection-rework.md).
- **Test:** tests/mqtt/test_mqtt_filter_changes.py, a scripted simulation, and the simulator's checker. That checker had counted a filter as finished at its answer, and the simulated devices read every event at once.
- **Cost:** Protocol version 6, and one more commit for an unsubscribe with a backlog.
