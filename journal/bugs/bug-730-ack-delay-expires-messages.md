# Bug 730: The delay of acks in a client library expired a working consumer's messages

**Found by.** A model that tested the client libraries.

**How it showed.** A consumer of a group with `retention_ms` 200 acknowledged every 10 ms, and got an `expired` gap for half of its backlog.

**Cause.** The libraries hold acks for up to 500 ms and cannot know a group's period, so the node reported that time as idle.

**Fix.** A report confirms a stall only if the idle time exceeds the period by 600 ms. One in between is asked for again, and restarts no period.

**Cost.** A running member's messages expire up to 0.6 s later.

**Test.** `delay_of_acks_in_a_client_library_is_no_stall` in crates/shard.
