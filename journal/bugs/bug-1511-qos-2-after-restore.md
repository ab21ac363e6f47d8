# 1511: After a restore, a new QoS 2 publication or delivery is taken for a repetition

- **Found by** a tester (a model), with real nodes. A completed publication was not saved, and a receiver dropped a new message.
- **Cause:** The restored table of open exchanges was trusted.
- **Fix:** The exchanges of a restored session are void, and each identifier gets a PUBREL before its first use. See [the rework](../mqtt-connection-rework.md).
- **Test:** tests/mqtt/test_mqtt_restores.py.
- **Cost:** One round trip and one commit per 32 identifiers after a restore.
