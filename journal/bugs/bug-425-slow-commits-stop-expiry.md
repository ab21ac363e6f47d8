# Bug 425: Nothing expired while commits took over a second

**Found by.** A model that attacked the fixes of groups and expiry.

**How it showed.** With syncs of 1.1 s every call was acknowledged, but a message with a period of 20 s was still retained after 80 s.

**Cause.** The fix of bug 411 took every commit of over a second for an outage.

**Fix.** A commit is an outage only if it takes a second more than twice as long as the previous one.

**Cost.** The first slow commit costs one step of the clock.

**Test.** `clock_runs_while_every_commit_is_slow` in crates/shard/tests/host/reviews.rs.
