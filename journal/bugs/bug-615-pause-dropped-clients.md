# Bug 615: After its own pause, a node dropped clients that had kept sending heartbeats

**Found by.** A model that tested the node's API.

**How it showed.** 136 to 198 of 200 connections were dropped after a pause of 3 s.

**Cause.** One wait returns 64 sockets, and the deadlines were applied before the others were read.

**Fix.** A connection whose deadline has passed is polled first, and unread input counts as a heartbeat.

**Cost.** None.

**Test.** `heartbeat_that_the_node_has_yet_to_read_counts` in crates/connection/tests/dispatcher/limits.rs.
