# Bug 417: A stalled worker's backlog never expired while another worker acknowledged

**Found by.** A model that tested the features of groups.

**How it showed.** One of two shared subscribers ran out of credit. Its groups retained all 40 messages after ten periods.

**Cause.** A group without a delivered, unacknowledged message took the activity of the whole peer as its own, also while it was paused for its holder or had no
subscriber.

**Fix.** A paused group has only its own progress, and the end of a pause counts as progress. Only acks during a subscription count as the peer's activity.

**Cost.** None.

**Test.** `acks_of_another_group_do_not_postpone_the_stall_of_a_paused_or_unsubscribed_one` in crates/member.
