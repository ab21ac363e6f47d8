# Bug 633: After its own pause, a node dropped a client that had kept reading

**Found by.** A model that tested the node's API after the fixes of bugs 614 and 615.

**How it showed.** A client with 1,000 pipelined reads and regular heartbeats was dropped after the node had been paused for 3 s.

**Cause.** While requests wait behind full output, the client's reading is its sign of life. The node checked the deadline before its next write could show that.

**Fix.** It tries that write before it drops such a connection.

**Cost.** None.

**Test.** `output_that_the_client_has_read_during_a_pause_of_the_node_counts_as_a_heartbeat` in crates/connection/tests/dispatcher/limits.rs.
