# Bug 440: A purge that spared many archived former members ended as unknown

**Found by.** A model that attacked the fix of bug 429, of which it is the remainder.

**How it showed.** Six deleted groups of a name owed messages to 600,000 former members. Another peer created the name and purged it. That ended as unknown after 10 s, and a second purge succeeded.

**Cause.** A purge left the former members archived only if it spared nobody. Otherwise it first restored them all, including those that it then spared.

**Fix.** A former member that is owed messages of both a predecessor and its successor is not archived. Every held range therefore belongs wholly to spared or to purged recipients, and a purge cuts the hold at
the predecessor's last sequence (`crates/shard/src/state/group/purges.rs`). A row records the index of the entry that archived it, so a restore applies only the purges after that.

**Rejected.** Skipping the restores only if no archived recipient is affected: one former member of the successor would bring the timeout back.

**Cost.** Those former members stay in memory until the predecessor's messages are acknowledged or have expired. The record of a purge has two more numbers, and stays as long as its hold.

**Test.** `purge_that_spares_many_archived_former_members_reads_none_of_them` in crates/shard/tests/host/absences.rs. `former_member_that_a_purge_has_spared_keeps_its_messages_if_it_is_archived_afterwards` and
`truncation_keeps_the_earlier_ranges_and_no_later_sequence` guard the new state.
