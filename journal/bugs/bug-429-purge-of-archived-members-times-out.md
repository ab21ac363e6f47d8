# Bug 429: A purge with hundreds of thousands of archived former members ends as unknown

**Found by.** A model that attacked the fixes of full disks.

**How it showed.** With 600,000 offline former members, three purges timed out, and the fourth succeeded after 31 s.

**Cause.** A purge restores the archived recipients in entries of 512. Each entry trimmed the group, which scans and sorts all recipients in memory, so the time grew with the square of their number on every replica.

**Fix.** An entry trims a large group only if the archive retains less afterwards. Otherwise the next review does, as after single acks. Entries of format version 2 keep their effect.

**Cost.** One more entry at that review.

**Second fix.** The purge still read a row per former member, so 600,000 took 8 to 18 s, and their return to the archive filled a nearly full disk. Beyond 1,024 archived recipients, it now leaves the former members there.
It ends their hold, and records its ID, its unexpired range and the clock (`crates/shard/src/state/group/purges.rs`). A restore then gives each its `purged` gap. The script that showed the bug now passes at the first call.

[Bug 440](bug-440-protected-purge-times-out.md) extends this to purges that spare somebody.

**Its cost.** Such a deleted group stays in memory for seven periods.

**Test.** `restored_recipients_of_a_large_group_cause_a_trim_only_when_the_archive_retains_less` in crates/shard/src/state/tests.rs, and
`purge_leaves_many_former_members_archived_and_gives_each_its_gap_for_seven_periods` in crates/shard/tests/host/absences.rs.
