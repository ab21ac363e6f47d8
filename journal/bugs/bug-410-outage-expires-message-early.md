# Bug 410: One outage expired a short group's message early

**Found by.** Models that tested rollbacks and followed up the leads of the tests of groups.

**How it showed.** A message was saved to a group with a period of 20 s shortly before a periodic review, and all storage nodes paused for 35 s. It expired,
although the shard could commit for 3.6 s.

**Cause.** That review had been scheduled with the cluster's step. `schedule_expiry` found it due soon enough and registered no shorter step, so the tick after
the pause counted two long ones.

**Fix.** Each send to a group with a shorter period than the cluster's ensures that its step is registered until its next review. A late tick counts nothing
(bug 411).

**Cost.** One lookup in the schedule per send to such a group.

**Test.** `pause_before_the_periodic_review_of_a_short_group_expires_nothing` in crates/shard/tests/host/reviews.rs.
