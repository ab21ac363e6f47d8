# Bug 630: Steady sends to an unavailable shard stalled the connection's other sends

**Found by.** A model that tested the connections.

**How it showed.** With 300 sends a second to a stopped shard, the same client's sends to a healthy one took about 5 s.

**Cause.** A connection's window leaves out the requests of a shard that answers nothing. Each timeout counted as an answer, so from the first one on, that shard filled the window again.

**Fix.** `unavailable` and `overloaded`, which the peer gives by itself, are no progress.

**Cost.** None known.

**Test.** `timeouts_of_a_silent_shard_delay_no_other_command` in crates/connection/tests/dispatcher/limits.rs.
