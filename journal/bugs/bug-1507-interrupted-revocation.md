# 1507: An interrupted revocation keeps the filter, and has skipped part of its backlog

- **Found by** a tester (a model), with real nodes. A filter lacked its first 4,142 of 20,000 messages.
- **Cause:** A revocation was an unsubscribe whose deliveries were dropped and acknowledged.
- **Fix:** `Revoke` drops the filter in one commit. The CONNACK and the deliveries wait for it. See [the rework](../mqtt-connection-rework.md).
- **Test:** tests/mqtt/test_mqtt_filter_changes.py.
- **Cost:** The CONNACK of a session with revoked filters waits for one commit per filter of a group.
