# Bug 124: A reconnect after a restore gave a false gap

**Found by.** A model that tested the fix of bug 121.

**How it showed.** After a restore, a client that reconnected got a `lost` gap over restored messages that it had read but not acknowledged. An ack of that gap dropped them.

**Cause.** A regression of the fix of bug 121: `verify_cursor` took every unacknowledged cursor below the index floor as ambiguous.

**Fix.** Only the sequences after the group's [fork point](bug-126-running-member-follows-images.md) can be reused, and none that this peer has delivered since.

**Cost.** That of 126. A peer without `delivery.position` counts all sequences since the second generation.

**Test.** `cursor_after_a_recovery_gives_a_gap_only_beyond_the_fork_point` and `messages_that_were_read_after_the_recovery_give_no_gap_at_a_reconnect_or_a_restart` in crates/member.
