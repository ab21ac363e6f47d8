# Bug 143: After a restore, a page reader that continues cannot acknowledge the backup's messages

**Found by.** A model that tested the fix of bug 132.

**How it shows.** A member reads 10 messages in a page before a backup, and the next 10 after the restore. Its ack of 20 is refused, and the first 10 become a `lost` gap.

**Cause.** The peer suspects every sequence since the generation of its last subscription, because it cannot tell which later start of the cluster was the restore.
[244's fix](bug-244-old-backup-changes-cluster-id.md) made the upgrade from 0.1.0 count as such a start.

**Fix.** Partial. The upgrade counts as the first generation again. A peer that runs through the restore, and has followed an undone generation, suspects none before that.
A node that is stopped during the restore still does. Trusting more pages was tried, and is [142](bug-142-page-admits-undone-ack.md).
What is left to try: store the followed generations for the next process.

**Test.** `upgrade_is_no_fork_for_a_peer_without_a_record` in crates/directory; `peer_that_has_followed_an_undone_generation_suspects_no_earlier_one` in crates/member. tests/known_bugs/recoveries/resumed_page_reader_cannot_acknowledge.py shows the rest, and is expected to fail.
