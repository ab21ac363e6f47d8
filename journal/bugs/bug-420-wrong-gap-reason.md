# Bug 420: A purge was reported as `expired`, and an expiry as `purged`

**Found by.** Models that tested the features of groups, checked histories and followed up their leads.

**How it showed.** The purge of a deleted group with over 256 offline members gave `expired` gaps. A peer that a successor's purge had spared got `purged` for a
later expiry.

**Cause.** Rows that were written before a purge lacked it once the group had left memory. And every gap up to the last sequence at a purge counted as purged.

**Fix.** A purge restores the rows first (bug 415), and each recipient records the ranges that purges have taken from it, until it acknowledges them
(`crates/shard/src/state/group/gaps.rs`). A first fix kept one range per group, which still gave `purged` for a message that expired between two purges.

**Cost.** 8 bytes of memory per recipient, and a range for each purge that follows an expiry. Beyond 1,024 unacknowledged ranges, the two oldest are merged.

**Test.** `expiry_between_two_purges_is_not_reported_as_purged`, `gap_reasons_of_a_deleted_group_do_not_depend_on_the_archive` and
`purge_of_a_successor_affects_only_the_peers_that_it_does_not_spare` in crates/shard/tests/host/absences.rs; `gap_between_two_purged_ranges_is_expired` in crates/member.
The simulator's checker no longer tolerates the wrong reason.

The fix first made a soak test fail, whose cause was bug 432.
