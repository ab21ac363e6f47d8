# 1529: A filter misses a key that starts with `/`, and the parent of `flat/#`

- **Found by** a tester (a model), with real nodes. `config//app/mode` got nothing of the key `/app/mode`.
- **Cause:** MQTT escapes an empty first level of a subject, and a peer's key is not escaped.
- **Fix:** The edge matches the escape like an empty level. **The parent of `flat/#` stays open:** that topic is in the group `flat`, outside the namespace. Moving it would end its stored sessions and hide its retained value, and a filter has only one group.
- **Test:** tests/mqtt/test_mqtt_topics.py.
- **Cost:** A new filter with an empty first level reads all values of its group.

## The parent

`flat/#` is now two filters of the session: `#` in the namespace's group, and `#` in the group `flat`, where no other topic can go. No topic moves. It needs protocol version 6, because an edge of 0.5.0 would take the second filter for a moved one. A stored session gets it at its next subscribe. If only one of the two is refused, the SUBACK has the refusal, and the other stays until the UNSUBSCRIBE. The test is `test_wildcard_matches_the_parent_of_a_namespace`.
