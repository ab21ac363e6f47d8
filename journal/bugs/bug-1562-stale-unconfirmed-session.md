# 1562: A session that 0.5.0 has served ends as unconfirmed

- **Found by** a tester (a model), with real nodes and stock clients. In a rolling upgrade, it got Session Present = 0 and lost its backlog.
- **Cause:** A new node stored `is_unconfirmed`, and a node of 0.5.0 served the session without clearing that.
- **Fix:** It is stored only once protocol version 6 is active. See [the design](../qos-2-with-stock-clients.md).
- **Test:** tests/upgrades/test_unconfirmed_sessions.py.
- **Cost:** 1505 remains until the activation.
