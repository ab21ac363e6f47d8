# Bug 634: Oversized sends to a silent shard stalled the connection's other commands

**Found by.** A model that tested the fix of bug 630, as a lead. A test of the dispatcher confirmed it.

**How it showed.** With 4 MiB of sends unanswered, and one oversized or invalid send among every 15, a later command waited behind them.

**Cause.** The node refuses such a send by itself, and the window counted that as an answer of the shard.

**Fix.** `payload_too_large` and `invalid_request` are no progress either. With `unavailable` and `overloaded`, they are all the errors that the peer gives without its shard.

**Cost.** A shard that answers only with those two counts as silent.

**Test.** `sends_that_the_node_refuses_by_itself_are_no_progress_of_a_silent_shard` in crates/connection/tests/dispatcher/limits.rs.
