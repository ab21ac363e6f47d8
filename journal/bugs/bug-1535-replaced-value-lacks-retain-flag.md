# 1535: A new filter gets no retained message of a topic that is being updated

- **Found by** a tester (a model), with a value that was replaced every 2 ms.
- **Cause:** The values were read after the filter's boundary. One that had been replaced meanwhile was left to its later message, which has no RETAIN flag.
- **Fix:** The first page is read before the filter is saved, and its last sequence becomes the boundary. Flagging the later message instead would also have flagged new topics, which MQTT-3.3.1-12 forbids. See [retained values](../owed-values.md).
- **Test:** `test_new_filter_gets_a_retained_message_of_a_topic_that_is_being_updated` in tests/mqtt/test_mqtt_topics.py.
- **Cost:** The SUBACK waits for that read, and the first value comes no later than before. A value beyond the first page of 64, or one of a subscribe at a full window, can still arrive only as its replacement.
