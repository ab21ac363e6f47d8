# 1529: A filter misses a key that starts with `/`, and the parent of `flat/#`

- **Found by** a tester (a model), with real nodes. `config//app/mode` got nothing of the key `/app/mode`.
- **Cause:** MQTT escapes an empty first level of a subject, and a peer's key is not escaped.
- **Fix:** The edge matches the escape like an empty level. **The parent of `flat/#` stays open:** that topic is in the group `flat`, outside the namespace. Moving it would end its stored sessions and hide its retained value, and a filter has only one group.
- **Test:** tests/mqtt/test_mqtt_topics.py.
- **Cost:** A new filter with an empty first level reads all values of its group.
