# 1523: Users of two tenants with the same `sub` end each other's sessions (open)

- **Found by** a tester (a model), with two edges that had their own keys and prefixes.
- **Cause:** A session's name has neither the prefix nor the issuer.
- **Options, by reasoning only:** A name with the prefix changes the device's ID. Every stored session behind `--mqtt-prefix` would lose its backlog at the upgrade, which is worse than the bug. A fallback to the old name, while that session has a filter under the prefix, needs a read before each claim. It also has to keep a session under one name after its last unsubscribe.
- **Test:** `test_tenants_with_distinct_prefixes_share_no_session` in tests/mqtt/test_mqtt_keys.py, as an expected failure.
- **A second look,** also by reasoning. The fallback must read both names before each claim, or a tenant that has moved to the new name returns to the old one once the other tenant has unsubscribed. Each CONNECT would then depend on two shards. A session without a filter shows no tenant, so the record needs the prefix too. A kick names only a user, and needs a further parameter.
