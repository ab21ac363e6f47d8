# 1554: A will follows a DISCONNECT before protocol version 6

- **Found by** a tester (a model), with a storage node of 0.5.0 and a new edge. A client wrote 600 publications and DISCONNECT, and left its socket open. Its next connection on that edge closed right behind its packets. The will was sent, and 215 to 471 publications at QoS 0 were dropped. The fix of 1540 caused it.
- **Cause:** An open connection ignored a yielding successor, and left the decision to the shard. Before version 6, the edge sends a plain claim, which waits for nothing.
- **Fix:** Before version 6, every successor on the same node waits for its predecessor, as it did before the fix of 1540.
- **Test:** `test_reconnect_that_closes_right_behind_its_packets_sends_no_will_before_version_6` in tests/mqtt/test_mqtt_connection_ends.py.
- **Cost:** None. The fix of 1540 has always needed version 6.
