# 1509: A PUBLISH within the Maximum Packet Size is dropped

- **Found by** a tester (a model), with real nodes. A packet of exactly the limit never arrived.
- **Cause:** The codec counts 5 bytes for every fixed header, and a topic alias adds 3.
- **Fix:** The encoded length is compared with the limit, and a packet that is too large with an alias is sent without one. See [the rework](../mqtt-connection-rework.md).
- **Test:** tests/mqtt/test_mqtt_packet_sizes.py.
- **Cost:** None.
