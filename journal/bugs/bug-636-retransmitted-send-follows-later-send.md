# Bug 636: A retransmitted send of a closed connection followed a later send

**Found by.** A model that tested the client libraries and commands.

**How it showed.** During 2 s of packet loss a client wrote "first", timed out and closed. It then sent "second" on a new connection, and the group had "second" before "first", over HTTP and the WebSocket.

**Cause.** TCP retransmits a closed socket's first segment before its FIN. The fixes of bugs 602 and 603 took an open stream for a present client.

**Fix.** After 100 ms without input, half of the shortest retransmission timeout, an open stream proves nothing. The node writes bytes, and starts the change once the client's machine has acknowledged them; a closed socket answers with a reset.
A WebSocket gets pongs, and only if another client has changed the group since (`connection/src/order.rs`). An HTTP client gets the first two bytes of its response (`api/src/presence.rs`).
Both probes are two segments, because Linux delays the acknowledgment of one by 40 ms.

**Cost.** One round trip and up to 1 ms of polling for such a change, or 40 ms if the client is not reading. Measured on loopback after 130 ms of silence, medians of 20: 2.6 to 3.8 ms with a debug build, against 1.2 to 2.4 ms with the previous release build.
Unix sockets pay nothing.

**No fix.** Behind a proxy, the node sees only the proxy. A request that it forwards late has the same bytes as a new one, so only a deadline of the client can tell them apart.
In a second run, another client posts "first" through that proxy after "second" is saved, and waits for the answer. The node gets the same bytes at the same times, the proxy acknowledges every probe, and that send must be saved.
Requiring a deadline would refuse every existing HTTP client.
tests/send_order/test_closed_connections.py shows it.

**Rejected.** `SO_LINGER` 0 in the libraries: it protects no other client. A ping: its pong would end the wait sooner, but readers that skip only the documented pongs failed. `100 Continue`: not every HTTP client accepts one that it has not asked for.

**Test.** `retransmitted_send_follows_a_later_send_only_if_its_socket_is_open` in crates/connection, and tests/send_order/test_closed_connections.py.
