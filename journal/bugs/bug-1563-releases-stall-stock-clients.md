# 1563: The releases after a restore stall Paho and overrun mqtt.js

- **Found by** a tester (a model), with real nodes and stock clients. Paho with manual acks got no message. mqtt.js reconnected 7 to 13 times.
- **Cause:** The fix of 1511 waited for the PUBCOMP of an identifier that the client does not hold, which Paho does not send in that mode. It released only 32 identifiers, and mqtt.js counted the others toward its Receive Maximum.
- **Fix:** The PUBREC of a later PUBLISH also shows that the PUBRELs are read. That PUBLISH has an identifier outside the ring. A connection releases 1,024 at once. See [the design](../qos-2-with-stock-clients.md).
- **Test:** tests/mqtt/test_mqtt_restores.py, and `each_message_after_a_restore_arrives_once_and_in_order` of the model.
- **Cost:** 4 KiB in each direction for each of the next 32 connections with deliveries at QoS 2.
