# Bug 351: A rolling restart filled quotas with copies

**Found by.** A model that tested the fixes for disks.

**How it showed.** On six hosts at 82% of their quotas, restarts of 14 s made the substitutes fill their disks when the host returned. Up to 77% of the sends were refused.

**Cause.** There were three.

1. A substitute gave up its margin (bug 331) as soon as no holder was down, completed its copy within milliseconds, and displaced the returned holder.
2. A substitute that the holder had displaced went on copying until its release.
3. The returned host was the least loaded, so it was offered a new replica, which it refused for lack of room. That counted as a stall, and each later repair moved one of its other replicas away.

**Fix.** A substitute keeps its margin for 10 s after the holder's return. A primary stops the copy of a holder outside the target, if complete copies make up the floor or a write quorum.
A peer that has only failed to take a new copy receives no further one, but keeps those that it has.

**What failed.** With only the first two causes fixed, both runs of the script still failed.

**Cost.** After a decommission or a second failure, the last sixteenth of a substitute's disk is filled 10 s later.

**What remains.** Of 14 runs with six restarts each on an overloaded machine, one had 5 refused sends after a restart, and recovered by itself (measured). Ten runs with logs did not repeat it, so its cause is unknown.
A returned host that is marked as slow may lose replicas to substitutes with partial copies, for which no space is checked.

**Test.** `substitute_keeps_its_margin_while_the_returned_holder_catches_up` in testing/sim/tests/scripted/backlog_copies.rs, and `peer_that_refuses_a_new_copy_keeps_its_other_replicas` in crates/controller/tests/cluster/placement.rs.
