# 1503: A subscribe that overlaps a `removed` notice is forgotten

- **Found by** a tester (a model), with real nodes. Later gaps were silent, and messages followed the UNSUBACK.
- **Cause:** The notice cleared the connection's copy of the filters, including a subscribe that the edge then completed.
- **Fix:** Only the edge has the filters. See [the rework](../mqtt-connection-rework.md).
- **Test:** tests/mqtt/test_mqtt_filter_changes.py.
- **Cost:** An UNSUBSCRIBE of an unknown filter and a change of the namespaces now ask the edge.
