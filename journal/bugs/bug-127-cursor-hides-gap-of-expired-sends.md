# Bug 127: A cursor of a lost history hid the gap of expired sends

**Found by.** A model that tested the fix of bug 126.

**How it showed.** Restored nodes saved three sends before `cluster recover`, which expired or were purged. A member with the undone cursor 5 got no gap for them.

**Cause.** A regression of [126's fix](bug-126-running-member-follows-images.md). A shard finds a fork point by the age of its retained messages, so the point moved past those that it had dropped.

**Fix.** If a loss is known, and no owed message is retained between the member's gap and the fork point, the fork counts as being at its last replicated ack.

**Cost.** After a restore, a cursor can get the gap of messages that the application had read before they expired. Without `cluster recover`, a group whose reused sequences have all expired proves no loss by itself.

**Test.** `cursor_of_a_lost_history_hides_no_gap_of_later_messages` in crates/member.
