# 1559: `mosquitto_sub` prints each message late after a lost PUBREC

- **Found by** a tester (a model), with real nodes and stock clients. It printed 1, 1, 2, 3 for 1 to 4.
- **Cause:** libmosquitto queues a repeated PUBLISH a second time, and a PUBREL passes on the first copy with its identifier. The node used that identifier again at once.
- **Fix:** A session stores the start of its identifiers, which moves past those of repeated deliveries. See [the design](../qos-2-with-stock-clients.md).
- **Test:** `test_identifier_of_a_repeated_publish_is_not_used_again` in tests/mqtt/test_mqtt_resumed_deliveries.py, and the planted bug `ReusesRepeatedId` of the model.
- **Cost:** Up to 3 bytes of stored state. The client still passes its second copy on when the start has gone round all 32,768 identifiers, or when a lost PUBCOMP repeats the PUBREL. It does so with the Mosquitto broker too, by reading.
