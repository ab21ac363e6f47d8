# Bug 626: A client of 0.1.0 got the same `left` in every subscription

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** Three runs of the old `listen` each printed it.

**Cause.** `listcast.binary.v1` cannot acknowledge an event.

**Fix.** The node writes a ping behind each `left` of that subprotocol. The pong shows that the client has read it, and counts as its ack.

**Cost.** The event counts as processed once the library has read it.

**Rejected.** Acknowledging when the event is written, which loses it with a broken connection.

**Test.** `left_is_acknowledged_once_a_client_of_the_first_subprotocol_has_read_it` in crates/connection/tests/dispatcher/acks.rs.
