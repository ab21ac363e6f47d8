# Bug 602: A closed WebSocket's sends took effect after a later send

**Found by.** A model that tested the node's API.

**How it showed.** After 3,000 pipelined sends and a close, another connection's send got sequence 380 of 2,174, so a stale value replaced it in a compact group.

**Cause.** Connections take turns, and the input of one whose client had gone was submitted until a write failed.

**Fix.** A change follows another client's change of its group only if its own client has been found present since (`connection/src/order.rs`). Otherwise it and the connection's later requests are dropped.
The end of a stream can be queued behind its backlog, so the node then writes a pong, which a closed socket answers with a reset. If the client's machine has been silent for 250 ms, the change waits for TCP's acknowledgment of that pong.

**Cost.** One `poll` per turn of a connection that shares a group with another, and with a backlog a write and a `getsockopt`. Not measured. For a client on another machine, the node learns of a close only after a round trip, and of a lost machine after 250 ms. Behind a proxy, it sees only the proxy.

**Rejected.** Submitting in the order of arrival: one connection's backlog would hold back all others. Waiting for an acknowledged probe before each contended change: delayed acknowledgments take 40 ms, and a connection without a backlog would starve the others.

**Test.** The two `sends_of_*` tests in crates/connection/tests/dispatcher/order.rs.

## Timeouts on an open connection

**How it showed.** While a node was paused, 3,000 sends timed out in a client library. Another client's later send then preceded most of them.

**Cause.** `timeout_ms` counts from the moment at which the node starts the request, so the node could not tell that the client had given up.

**Fix.** A library reads the node's clock on each connection (`clock`), and keeps a lower and an upper bound of it, which diverge by 0.1% of the elapsed time each.
Each change has the lower bound at the end of its timeout as `deadline_us`. The node reads the clock again immediately before it starts the change, because the time of its iteration may precede a stall.
A change waits for a new sample if the bounds are further apart than its timeout, so a delayed answer or an idle hour causes no refusal.

**Cost.** One clock read and about 28 bytes of JSON per change, and one `clock` command per 5 s while a client writes. Not measured. A library gives an older node no deadlines.
The bound fails until the next sample if only the node's clock stops, as when a hypervisor hides a pause from the node's machine and the client is on another.

**Rejected.** Closing the connection at a timeout: a proxy still delivers the bytes, and overload would become a series of reconnects and retries.

**Test.** `test_timed_out_send_does_not_follow_a_later_send_of_another_client` in sdk/conformance, and `request_that_waits_beyond_its_deadline_is_refused`.
