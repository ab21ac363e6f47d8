# Bug 411: Repeated pauses expired a message after a seventh of its period

**Found by.** A model that followed up the leads of the tests of groups.

**How it showed.** All storage nodes were paused 14 times for 3 s. A message with a period of 20 s expired after 2.8 s in which the shard could commit.

**Cause.** Each outage counted up to two steps, while the slack allows for four in all.

**Fix.** A step counts nothing if its timer is late. If the commit of a tick takes a second more than twice as long as the previous one, that step and those during the commit are taken back from
later ones. The error is then two steps at most, however many outages there are.

**Rejected.** A fixed limit of one second for a commit: a model that attacked the fix showed that nothing then expires on slow disks (`clock_runs_while_every_commit_is_slow`).
Taking back only what the clock had gained. A step that repaid an earlier outage and then proved to be one itself was counted.

**Cost.** The clock samples the shard once per step, so an outage that starts and ends between two ticks still counts, and one that meets a tick costs the whole
step.

**Test.** `repeated_outages_do_not_advance_the_clock` in crates/shard/tests/host/reviews.rs, with pauses and with a stalled disk.
