# Bug 420: A purge was reported as `expired`, and an expiry as `purged`

**Found by.** Models that tested the features of groups, checked histories and followed up their leads.

**How it showed.** The purge of a deleted group with over 256 offline members gave `expired` gaps. A peer that a successor's purge had spared got `purged` for a
later expiry.

**Cause.** Rows that were written before a purge lacked it once the group had left memory. And every gap up to the last sequence at a purge counted as purged.

**Fix.** A purge restores the rows first (bug 415). It records a range, from the first message that it takes from a recipient, and none if it takes nothing. The
range is per group, so two cases still give `purged` for an expiry: a message that a purge has dropped for another peer, and one that expired between two purges
whose gaps are both still owed.

**Cost.** One more number in a status, in `Extras` and in the row of a former member. `Entry::RestoreRecipients` carries it.

**Test.** `gap_reasons_of_a_deleted_group_do_not_depend_on_the_archive` and `purge_of_a_successor_affects_only_the_peers_that_it_does_not_spare` in
crates/shard/tests/host/absences.rs; `gap_is_purged_only_within_the_purged_bounds` in crates/member.
