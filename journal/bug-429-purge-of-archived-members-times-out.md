# Bug 429: A purge with hundreds of thousands of archived former members ends as unknown (partly fixed)

**Found by.** A model that attacked the fixes of full disks.

**How it showed.** With 600,000 offline former members, three purges timed out, and the fourth succeeded after 31 s.

**Cause.** A purge restores the archived recipients in entries of 512. Each entry trimmed the group, which scans and sorts all recipients in memory, so the time grew with the square of their number on every replica.

**Fix.** An entry trims a large group only if the archive retains less afterwards. Otherwise the next review does, as after single acks. Entries of format version 2 keep their effect.

**Cost.** One more entry at that review.

**Still open.** The purge reads a row and logs a recipient per former member, and its profile is now flat. On a busy machine, 300,000 took 5 s and 600,000 took 8 s. With more than two runnable threads per core,
600,000 took 16 to 18 s, so the first call still timed out. Their return to the archive then takes another 20 s or more, during which a nearly full disk refuses sends. A purge that answers at once would have to
record its bounds for the archived recipients and apply them at each restore, which is the rule that bug 415 replaced.

**Test.** `restored_recipients_of_a_large_group_cause_a_trim_only_when_the_archive_retains_less` in crates/shard/src/state/tests.rs.
tests/known_bugs/disks/purge_with_archived_members_times_out.py shows the rest.
