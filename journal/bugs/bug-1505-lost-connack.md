# 1505: A packet behind CONNECT and a lost CONNACK hide an expired session

- **Found by** a tester (a model), with real nodes. The next CONNACK had Session Present = 1.
- **Cause:** Any packet after CONNECT counted as proof that the client had read the CONNACK.
- **Fix:** Packets from before the CONNACK leave the session unconfirmed, and the next connection discards such a session. See [the rework](../mqtt-connection-rework.md).
- **Test:** `packet_behind_connect_does_not_confirm_a_new_session` in crates/mqtt.
- **Cost:** One more commit for a new persistent session. A client that sends nothing after the CONNACK gets Session Present = 0 again.
