# Bug 421: A restored identity got no `long_absence`

**Found by.** A model that tested the operator's procedures.

**How it showed.** A member lost its disk, was removed from a group and stayed away for seven periods. Its node started once on the new disk before
`identity.key` was put back, and the peer got no event.

**Cause.** The mark from which the node guessed the notice belonged to the other identity.

**Fix.** That of bug 406: the shard has the record, under the peer's ID.

**Cost.** None beyond that of bug 406.

**Test.** `notice_is_repeated_through_restarts_until_its_last_drop_is_acknowledged` in crates/shard/tests/host/absences.rs, in which no state of the member
takes part.
