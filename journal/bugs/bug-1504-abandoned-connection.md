# 1504: A connection that its client has abandoned erases the live session, or repeats a publication

- **Found by** a tester (a model), with real nodes. A paused node executed a CONNECT whose client had moved to another node.
- **Cause:** Nothing looked at the socket before the claim, or before the packets behind CONNECT.
- **Fix:** The kernel is asked before the claim and until the CONNACK. A claim that is already on its way is not recalled. See [the rework](../mqtt-connection-rework.md).
- **Test:** tests/mqtt/test_mqtt_connection_ends.py.
- **Cost:** A few system calls per CONNECT.
