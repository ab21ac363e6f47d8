# Bug 154: A page reader could not acknowledge after a second restore

**Found by.** A model that tested the fix of bug 143.

**How it showed.** As [143](bug-143-resumed-page-reader-cannot-acknowledge.md), on a node that ran throughout, in a cluster that had been restored before.

**Cause.** Only a subscription ends the suspicion of a restore, so the peer checked every ack against the first restore's fork point.

**Fix.** The peer also locates a later restore. A sequence from the earlier recovery's floor on is checked against that one, and a lower one as before.

**Cost.** Up to 16 more generation IDs in `delivery.position`.

**Test.** `sequence_from_after_a_recovery_is_checked_only_against_the_next_restore` in crates/member.
