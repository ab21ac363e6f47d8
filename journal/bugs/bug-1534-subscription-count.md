# 1534: Subscribes far below the limit of 256 are refused

- **Found by** a tester (a model), with real nodes. The 131st filter was refused after 130 were repeated, and so were new groups after a clean start.
- **Cause:** Each pending subscribe counted as a new filter, and the record's limit included the groups that were being left.
- **Fix:** The edge counts the filters that remain after the pending changes. A record may have 512 groups. See [the rework](../mqtt-connection-rework.md).
- **Test:** tests/mqtt/test_mqtt_filter_changes.py.
- **Cost:** None.
