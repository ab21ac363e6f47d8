# Bug 227: A removal counted the copy of a peer whose failure was not detected yet

**Found by.** The simulator, and a model that reviewed why one of its tests had been given a wait of 5 s. It was not reproduced with real processes.

**How it showed.** The last complete member of a shard died. A decommission of the former member that had the only other copy was accepted in the seconds
before the controllers marked the first one down. If the dead member's disk was gone, so was the backlog.

**Cause.** `check_other_copies` took the directory's state `Up` as proof of a copy.

**Fix.** Before the leader plans a decommission, a revocation or the end of a drain, it pings the other members of that peer's shards
(`leader/removals.rs`). It waits until each has answered or is marked down, for at most 2 s. A replica that has not answered does not count.

A first attempt decided each command as soon as enough replicas had answered. That spread simultaneous revocations over several batches, between which the
controllers shrank, and `simultaneous_revocations_leave_every_quorum` failed. The commands of one batch now wait together.

**Cost.** One round trip per removal of a holder. While a member is silent, all operators' commands wait up to 2 s per batch. No format or protocol changes.

**Test.** `holder_is_not_removed_for_copies_whose_failure_is_not_detected_yet` in crates/controller fails without the fix.
`former_member_with_the_last_copy_is_not_decommissioned` in testing/sim has lost its wait. Later changes had moved its timing, so it also passes without the fix.
