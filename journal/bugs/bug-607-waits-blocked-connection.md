# Bug 607: Waits for receipts blocked their connection

**Found by.** A model that tested the node's API. Two others found it through the libraries.

**How it showed.** Behind 132 waits, a heartbeat, a send and the ack that would end the waits got no answer. A closed connection kept its subscription.

**Cause.** A wait took 32 KB of the window for its whole duration, and a full window stopped all reading.

**Fix.** Waits take no window: the peer limits their number. A connection also reads up to 256 KiB past a request that waits, and applies the acks, credit and heartbeats there. One that cannot read on is polled for its end.

**Cost.** Requests under backpressure pass through one more queue.

**Test.** `waits_for_receipts_block_no_other_command` and `end_of_a_connection_that_is_not_read_frees_its_subscription` in crates/connection/tests/dispatcher/limits.rs.
