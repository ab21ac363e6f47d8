# 1525: A change of the namespaces loses messages and wills

- **Found by** a tester (a model), with real nodes. A connected publisher used the old group for a second, and a will for ever. A session that was absent from a namespace's creation until its deletion was not told of the messages in between.
- **Cause:** A topic was split once, by a copy of the namespaces that was up to a second old, and the directory had only their present state.
- **Fix:** See [topics follow the namespaces](../topics-follow-namespaces.md).
- **Test:** `test_connected_publisher_follows_a_new_namespace`, `test_will_follows_a_new_namespace` and `test_absent_session_ends_if_a_deleted_namespace_has_moved_its_filter` in tests/mqtt/test_mqtt_topics.py.
- **Cost:** Protocol version 6, and 4 bytes per publication. A will of a connection to 0.5.0 keeps its group.
