# 1539: A closing packet hides an abandoned connection

- **Found by** a tester (a model), with real nodes. A paused edge ran a CONNECT with Clean Start that a DISCONNECT or a WebSocket Close frame followed, and erased the later session. The fix of 1504 was incomplete.
- **Cause:** The kernel reports the age of the last data, which was the closing packet. A Close frame needs no end of the socket.
- **Fix:** The 500 ms count from the last time at which the node knows that the first packet had not arrived: the socket's creation, or its last look at the empty socket. The ends of TLS and of a WebSocket count like that of the socket, and are read before the claim. The age of the socket alone would drop a client that idles before it writes all its packets.
- **Test:** `test_closing_packet_hides_no_abandoned_connection` in tests/mqtt/test_mqtt_connection_ends.py.
- **Cost:** A connection without a packet wakes its thread every 100 ms, for at most 10 s. If the packets come with the end of the TLS handshake, that handshake counts toward the 500 ms.
