# 1506: A late PUBACK acknowledges another message

- **Found by** a tester (a model), with real nodes. With manual acks, a job was lost after a reconnect.
- **Cause:** Identifiers restarted at 1 on each connection.
- **Fix:** Each connection reserves its own range of identifiers in the session's state. See [the rework](../mqtt-connection-rework.md).
- **Test:** `late_puback_acknowledges_no_message_of_the_next_connection` in crates/mqtt.
- **Cost:** The first delivery at QoS 1 of a resumed session waits for one commit.
