# 1312: A slow MQTT subscriber gets a deleted retained value

- **Found by** a tester (a model), with real nodes. The payload arrived 4 s after its deletion was answered.
- **Cause:** A page of values waited for the window, and was never compared with later deletions.
- **Fix:** A page that waits is dropped when the floor of its group rises, and its rest is read again. A page that needs no wait is delivered as it is, so frequent leaves cannot starve a read.
- **Test:** `test_deleted_value_that_waits_for_the_window_is_not_delivered` in tests/mqtt/test_mqtt_topics.py.
- **Cost:** One more read per deletion and waiting filter. A delivery within the device's window has left the edge, and is not recalled from its connection's output.
