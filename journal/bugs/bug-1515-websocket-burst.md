# 1515: A browser's burst of 140 KB closes its connection

- **Found by** a tester (a model), with real nodes. mqtt.js put 40 publications into one WebSocket message, and none was saved.
- **Cause:** The library buffers whole messages, so they were limited to two packets.
- **Fix:** Frames are decoded as a stream, so a message has no limit and needs no memory. See [the rework](../mqtt-connection-rework.md).
- **Test:** `frames_of_any_size_are_decoded_in_any_pieces` in crates/mqtt, and tests/mqtt/test_mqtt_packet_sizes.py.
- **Cost:** None.
