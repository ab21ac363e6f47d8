# Bug 429: A purge with hundreds of thousands of archived former members ended as unknown

**Found by.** A model that attacked the fixes of full disks.

**How it showed.** With 600,000 offline former members, three purges timed out, and the fourth succeeded after 31 s.

**Cause.** A purge restores the archived recipients in entries of 512. Each entry trimmed the group, which scans and sorts all recipients in memory, so the time grew with the square of their number on every replica.

**Fix.** An entry trims a large group only if the archive retains less afterwards. Otherwise the next review does, as after single acks. Entries of format version 2 keep their effect.

**Cost.** One more entry at that review. The purge still reads a row per former member, so enough of them exceed any timeout.

**Test.** `restored_recipients_of_a_large_group_cause_a_trim_only_when_the_archive_retains_less` in crates/shard/src/state/tests.rs.
