# Bug 407: A wall clock step suppressed `long_absence`

**Found by.** Models that tested the API and the features of groups, and checked recorded histories.

**How it showed.** A member was removed while it was down for over seven periods, and restarted with a wall clock near the time of its stop. It got no event.

**Cause.** The node measured its absence with its own wall clock, whereas shards drop by theirs.

**Fix.** That of bug 406: the shard records the notice. The wall clock is read only for the mark of an earlier release, at the first start after the upgrade.

**Cost.** That of bug 406.

**Test.** `notice_is_repeated_through_restarts_until_its_last_drop_is_acknowledged` in crates/shard/tests/host/absences.rs, and
`drops_in_many_shards_give_one_notice_that_a_restart_does_not_repeat` in the simulator, in which no wall clock takes part.
