# 1813: A revoked token's acks and transient sends take effect after a partition

- **Found by** a tester (a model), with real nodes, after the fix of 1802.
- **Cause:** Neither is a call, so neither names its token to a primary.
- **Fix:** **Open.** An ack joins the peer's one cursor, which has no token. The node would have to hold such requests until its directory is current.
- **Test:** Expected failures in tests/access_control/test_revoked_token_after_a_partition.py.
