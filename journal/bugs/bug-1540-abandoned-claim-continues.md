# 1540: The claim of an abandoned connection continues

- **Found by** a tester (a model), with real nodes. A cut-off edge repeated the claim for 3 s after its client had closed, and erased the later session. With 400 KB behind the CONNECT, it did not notice the close.
- **Cause:** `Device::send` held a disconnect back until the first event. The simulator drives the edge without that handle. The end of a socket waits behind its unread bytes.
- **Fix:** A disconnect without earlier commands reaches the edge at once. A connection with 64 KiB behind its CONNECT counts as closed, so it has 500 ms. One that has ended with nothing behind its CONNECT claims nothing.
- **Test:** `test_claim_at_a_cut_off_edge_ends_with_its_connection` in tests/mqtt/test_mqtt_connection_ends.py.
- **Cost:** A client that writes 64 KiB before its CONNACK must reconnect if the claim takes over 500 ms. One that closes within 50 ms of further packets can still displace a connection of the next 500 ms.
