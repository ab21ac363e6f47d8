# 1512: Publications behind a waiting subscribe or unsubscribe deadlock the connection

- **Found by** a tester (a model), with real nodes. Stock Paho stopped after 128 deliveries, and no will was sent.
- **Cause:** A change of filters waited for acks, and a full queue of requests stopped the reading of those.
- **Fix:** No answer waits for the window: an unsubscribe stores its boundary, retained values have their own queue, and answers pass unsent deliveries. See [the rework](../mqtt-connection-rework.md).
- **Test:** tests/mqtt/test_mqtt_filter_changes.py, and scripted simulations.
- **Cost:** Protocol version 6. Messages can follow their filter's UNSUBACK.
