# Bug 602: A closed WebSocket's sends took effect after a later send

**Found by.** A model that tested the node's API.

**How it showed.** After 3,000 pipelined sends and a close, another connection's send got sequence 380 of 2,174, so a stale value replaced it in a compact group.

**Cause.** Connections take turns, and the input of one whose client had gone was submitted until a write failed.

**Fix.** A change follows another client's change of its group only if its own client has been found present since (`connection/src/order.rs`). Otherwise it and the connection's later requests are dropped.
The end of a stream can be queued behind its backlog, so the node then writes a pong, which a closed socket answers with a reset. If the client's machine has been silent for 250 ms, the change waits for TCP's acknowledgment of that pong.

**Cost.** One `poll` per turn of a connection that shares a group with another, and with a backlog a write and a `getsockopt`. Not measured. For a client on another machine, the node learns of a close only after a round trip, and of a lost machine after 250 ms. Behind a proxy, it sees only the proxy.

**Rejected.** Submitting in the order of arrival: one connection's backlog would hold back all others. Waiting for an acknowledged probe before each contended change: delayed acknowledgments take 40 ms, and a connection without a backlog would starve the others.

**Test.** The two `sends_of_*` tests in crates/connection/tests/dispatcher/order.rs.
