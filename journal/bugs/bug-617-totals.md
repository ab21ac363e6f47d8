# Bug 617: Incomplete messages, cursor pages and HTTP bodies had no total limit

**Found by.** A model that tested the node's API.

**How it showed.** 800 incomplete messages took 790 MiB, pages on 4 connections 1,161 MiB, and 64 incomplete HTTP sends 982 MiB.

**Cause.** The total of the input was checked only for a buffer above 1 MiB, and the others had limits only per connection.

**Fix.** `connection/src/usage.rs` counts input, unread output and cursors. Beyond a total, spare capacity is freed, and then the connection that holds the most loses its part. Reads shrink with the number of connections, so that complete messages stay below the total.
`api/src/limits.rs` counts the bodies of requests and responses, with a separate total for `monitor.token`.

**Cost.** Each write updates three counters. A WebSocket can be dropped for unread output.

**Test.** The three `*_total*` tests in crates/connection/tests/dispatcher/limits.rs, and `incomplete_bodies_have_a_total_that_blocks_no_small_request` in crates/cli/tests/interface/http_limits.rs.
