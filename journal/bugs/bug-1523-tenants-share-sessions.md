# 1523: Users of two tenants with the same `sub` end each other's sessions

- **Found by** a tester (a model), with two edges that had their own keys and prefixes.
- **Cause:** A session's name and its device ID had no prefix.
- **Fix:** The tenants' sessions keep one name and get different device IDs, between which the shard chooses. See [tenant sessions](../tenant-sessions.md).
- **Test:** tests/mqtt/test_mqtt_keys.py, and tests/upgrades/test_tenant_sessions.py for a session of 0.5.0.
- **Cost:** Protocol version 6, and one entry per new session. A kick still names a `sub` under every prefix.
