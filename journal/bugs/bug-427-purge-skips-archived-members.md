# Bug 427: A successor's purge skipped its archived former members

**Found by.** A model that attacked the fixes of groups and expiry.

**How it showed.** A predecessor owed one offline member a message. The purge of the new group's admin then freed nothing, and its over 256 former members got
the purged message.

**Cause.** A purge moved the hold of the archived recipients only if it spared none of them.

**Fix.** That of bug 415: a purge restores all archived recipients first, and decides for each.

**Cost.** That of bug 415.

**Test.** `purge_of_a_successor_affects_only_the_peers_that_it_does_not_spare` in crates/shard/tests/host/absences.rs.
