# 1544: A packet that crosses a lost CONNACK confirms a new session

- **Found by** a tester (a model), with real nodes. The next CONNACK had Session Present = 1, although the subscriptions had expired. The fix of 1505 was incomplete.
- **Cause:** Any packet that arrived after the CONNACK was written counted as proof that it was read.
- **Fix:** It counts only once TCP has acknowledged the CONNACK.
- **Test:** `test_packet_that_crosses_a_lost_connack_confirms_no_session` in tests/mqtt/test_mqtt_connection_ends.py.
- **Cost:** Four system calls per connection. A proxy that ends TCP acknowledges for its client, so the bug remains for a CONNACK that is lost behind it. No packet of MQTT proves more.
