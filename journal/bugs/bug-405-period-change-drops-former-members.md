# Bug 405: A change of a retention period dropped unexpired messages of former members

**Found by.** Models that tested the features of groups, checked histories and followed up their leads.

**How it showed.** A group had over 256 offline former members. After its period was raised, the cluster's was lowered, or its name was created again, one
returned and got only `long_absence` for a message that the group still retained.

**Cause.** A tick dropped the rows of former members by the cluster's period. `can_archive` compared the two periods only when it archived.

**Fix.** A tick drops no row. The primary restores the former members of each dropped generation, and the review drops a membership only by the rule for those
in memory. One that is still owed a message is archived again.

**Cost.** Each archived former membership is read once more, and is in a `Restore` and an `Expire` entry. Ticks from before the upgrade replay as they did.

**Test.** `period_that_now_applies_protects_the_messages_of_archived_former_members` in crates/shard/tests/host/absences.rs.
