# 1540: The claim of an abandoned connection continues

- **Found by** a tester (a model), with real nodes. A cut-off edge repeated the claim for 3 s after its client had closed, and erased the later session. With 400 KB behind the CONNECT, it did not notice the close.
- **Cause:** `Device::send` held a disconnect back until the first event. The simulator drives the edge without that handle. The end of a socket waits behind its unread bytes.
- **Fix:** A disconnect without earlier commands reaches the edge at once. A connection with 64 KiB behind its CONNECT counts as closed, so it has 500 ms. One that has ended with nothing behind its CONNECT claims nothing.
- **Test:** `test_claim_at_a_cut_off_edge_ends_with_its_connection` in tests/mqtt/test_mqtt_connection_ends.py.
- **Cost:** A client that writes 64 KiB before its CONNACK must reconnect if the claim takes over 500 ms.

## A close right behind the packets

A sensor writes CONNECT, PUBLISH and DISCONNECT, and closes. Its packets must count, so its claim ran for up to 500 ms, and displaced any connection of that time.

| Option (compared by reasoning) | Result |
|---|---|
| Drop every connection that has ended | Drops all those sensors |
| It displaces no open connection | A half-open one would block the sensor until its Keep Alive, and Clean Start would still erase a later session that has disconnected |
| Compare its age with that of the last claim | The call's latency makes it look younger, so an edge that is far from the primary would win. The next packets of the same sensor also look overtaken |
| **It harms no claim of the last second** | Taken. It lives for 500 ms, so every later connection's claim is in that second |

- **Fix:** The claim of a connection whose socket has ended *yields*. The primary answers 0 while the session was claimed within a second and is connected, has a pending will, or has filters that the claim would erase or expire earlier. A sensor's own previous connection leaves none of these. An open connection on the same node leaves that decision to the primary too.
- **Test:** `test_connection_that_closes_right_behind_its_packets_displaces_no_later_one`, and `yielding_claim_waits_only_for_a_recent_connection` in the scripted simulations.
- **Cost:** Protocol version 6. Such a connection's packets are dropped if it follows an earlier connection with those properties by under about 0.6 s. It has had no CONNACK, so nothing was confirmed.
- **Not covered:** A claim that reaches the primary over a second after the later one, although the edge has read the later one's epoch within its 500 ms. A CONNECT that the network delays is the later connection for any server.
