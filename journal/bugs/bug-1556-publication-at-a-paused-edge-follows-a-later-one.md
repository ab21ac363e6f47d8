# 1556: A closed connection's publication at a paused edge follows a later one (open)

- **Found by** the developer of the fix of 1552 (a model), with real nodes. An edge paused with CONNECT, PUBLISH and DISCONNECT of a client that had closed. The client's next connection, on another edge, got a PUBACK and disconnected. The earlier publication was saved after that. 0.5.0 has it too.
- **Cause:** The edge reads the later connection's epoch first, and cannot tell it from that of an earlier one. It drops the packets only if they are 500 ms old.
- **Why it is open:** No fix was built. The claim could carry the age of its CONNECT, and be refused if the last claim is younger. That would also drop a sensor's connection whose predecessor was still claiming when it arrived, which the same edge now saves in order. The journal of 1540 has the same objection.
- **Test:** `test_publication_of_a_closed_connection_at_a_paused_edge_follows_no_later_one` in tests/mqtt/test_mqtt_connection_ends.py, expected to fail.
