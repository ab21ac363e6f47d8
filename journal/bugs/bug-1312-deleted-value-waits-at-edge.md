# 1312: A slow MQTT subscriber gets a deleted retained value

- **Found by** a tester (a model), with real nodes. The payload arrived 4 s after its deletion was answered.
- **Cause:** A page of values waited for the window, and was never compared with later deletions.
- **Fix:** A page that waits is dropped when the floor of its group rises, and its rest is read again. A page that needs no wait is delivered as it is, so frequent leaves cannot starve a read.
- **Test:** `test_deleted_value_that_waits_for_the_window_is_not_delivered` in tests/mqtt/test_mqtt_topics.py.
- **Cost:** One more read per deletion and waiting filter. A delivery within the device's window has left the edge, and is not recalled from its connection's output.

## Deliveries within the window

A delivery that had left the edge could wait in its connection's queue for as long as the client did not read. Each deletion makes a stream attach again. It then asks the group which of its unacknowledged messages are deleted, and the connection drops those that it has not encoded yet. The status could not answer that, because it lists no value below the cursor. A page that has waited is checked by the same call, and read again only if a value is gone.

Handing the queue back to the edge was the alternative, which needs a handshake for the deliveries in flight. The test is `test_deleted_message_within_the_window_is_not_delivered`. It costs protocol version 6, and one call per attach with unacknowledged values or recent deletions. Up to 32 KiB and one packet are encoded ahead of the socket, and are not recalled.
