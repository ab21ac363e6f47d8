# Bug 618: Waits of closed connections kept their slots for an hour

**Found by.** A model that tested the node's API.

**How it showed.** After 4,096 abandoned waits, every list got 429, and the idle shard appended 10,000 entries a second.

**Cause.** Nothing cancelled a query.

**Fix.** A WebSocket's end cancels its waits. Those of HTTP clients are probed once a second.

**Cost.** One `poll` per second and HTTP wait.

**Test.** `waits_end_with_their_connection` in crates/connection/tests/dispatcher/limits.rs.
