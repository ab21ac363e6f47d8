# 1541: A reused packet identifier blocks a session of MQTT 3.1.1

- **Found by** a tester (a model), with real nodes. A restarted client never published at QoS 2 again. The fix of 1527 had caused it.
- **Cause:** The edge closed the connection at the refusal, before the end of the old exchange was saved.
- **Fix:** A final refusal cancels only the later publications. The connection saves its state, and then disconnects.
- **Test:** `test_open_identifier_of_an_earlier_process_closes_only_one_connection` in tests/mqtt/test_mqtt_connection_ends.py.
- **Cost:** None.
