# 1514: The Keep Alive ends a live connection after a pause of its node, or on a slow link

- **Found by** a tester (a model), with real nodes. Wills were sent for clients that had sent packets in time.
- **Cause:** The timer ran before the read. Held deliveries at QoS 2 filled the output, which stopped the reading.
- **Fix:** The kernel is asked for unread input before a timeout. Deliveries are encoded only while the output has room. See [the rework](../mqtt-connection-rework.md).
- **Test:** tests/mqtt/test_mqtt_connection_ends.py.
- **Cost:** A persistent session gets at most 256 KiB of deliveries at QoS 2 per commit.
