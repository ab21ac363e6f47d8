# 1556: A closed connection's publication at a paused edge follows a later one (open)

- **Found by** the developer of the fix of 1552 (a model), with real nodes. An edge paused with CONNECT, PUBLISH and DISCONNECT of a client that had closed. The client's next connection, on another edge, got a PUBACK and disconnected. The earlier publication was saved after that. 0.5.0 has it too.
- **Cause:** The edge reads the later connection's epoch first, and cannot tell it from that of an earlier one. It drops the packets only if they are 500 ms old.
- **Why it is open:** No fix was built. The claim could carry the age of its CONNECT, and be refused if the last claim is younger. That would also drop a sensor's connection whose predecessor was still claiming when it arrived, which the same edge now saves in order. The journal of 1540 has the same objection.
- **Test:** `test_publication_of_a_closed_connection_at_a_paused_edge_follows_no_later_one` in tests/mqtt/test_mqtt_connection_ends.py, expected to fail.

## The window is now about 10 ms

A yielding claim carries a lower bound of its connection's age, from the kernel's time of the last data. The primary remembers each claim's edge for a second, and refuses a claim that another edge's has followed. Claims of one edge are exempt, which answers the objection above. The test is `yielding_claim_follows_no_younger_connection_of_another_edge`.

The bound is short by a tick of the kernel and by the claim's way to the primary, so a next connection within that time still goes unnoticed, and the scenario test stays an expected failure. An upper bound would close that, but would drop the publications of a client whose *earlier* connection ended in that time, more of them the slower the cluster is. The same window lets a closed connection's SUBSCRIBE replace the options of a later one.
