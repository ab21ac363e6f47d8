# 1510: A restore undoes a subscription, and the session is not told

- **Found by** a tester (a model), with real nodes. Session Present was 1, and no message or notice of that group arrived.
- **Cause:** Nothing compared a session with the restore.
- **Fix:** The primary marks a session whose epoch precedes its shard's index floor. A subscriber of the gap topic gets the notice `restored`, and any other session ends. See [the rework](../mqtt-connection-rework.md).
- **Test:** tests/mqtt/test_mqtt_restores.py.
- **Cost:** Protocol version 6. A session without the gap topic loses its restored backlog, and is told by Session Present = 0.
