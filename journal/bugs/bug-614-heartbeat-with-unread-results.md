# Bug 614: The heartbeat's timeout never fired while results were unread

**Found by.** A model that tested the node's API.

**How it showed.** A frozen subscriber with 12 unread pages still held the subscription after 40 s.

**Cause.** Full output stopped all reading, and each pause counted as input.

**Fix.** Full output only holds requests back, so heartbeats are still read. If the connection cannot read on for that cause, only the client's reading counts as a sign of life.

**Cost.** A client that reads nothing for its timeout, with 256 KiB of further requests before its heartbeats, is dropped.

**Test.** `unread_results_block_neither_acks_nor_the_heartbeat_timeout` in crates/connection/tests/dispatcher/limits.rs.
