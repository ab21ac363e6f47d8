# 1508: A connected device's backlog expires while it waits for the cluster

- **Found by** a tester (a model), with real nodes. With its holders down for two retention periods, a connected client got an `expired` gap.
- **Cause:** The primary asked only live peers whether they had stalled, and a device is never one.
- **Fix:** The primary asks the group's edges which devices are active. See [the rework](../mqtt-connection-rework.md).
- **Test:** tests/mqtt/test_mqtt_expiry.py. The simulator missed it because its checker accepts any gap of messages older than the period.
- **Cost:** Protocol version 6. An edge that does not answer delays the expiry of its groups' devices until it is marked down, and a new primary waits 2 s.
