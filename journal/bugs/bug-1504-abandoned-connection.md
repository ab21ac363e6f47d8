# 1504: A connection that its client has abandoned erases the live session, or repeats a publication

- **Found by** a tester (a model), with real nodes. A paused node executed a CONNECT whose client had moved to another node.
- **Cause:** Nothing looked at the socket before the claim, or before the packets behind CONNECT.
- **Fix:** The kernel is asked before the claim and until the CONNACK. A claim names the epoch that the edge has read while the socket was open, so it cannot follow a later claim. See [the rework](../mqtt-connection-rework.md).
- **Test:** tests/mqtt/test_mqtt_connection_ends.py, and `delayed_claim_of_a_disconnected_device_displaces_no_later_connection` in the scripted simulations.
- **Cost:** Protocol version 6, and one more round trip to the session's shard per CONNECT.
