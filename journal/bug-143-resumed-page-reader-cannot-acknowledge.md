# Bug 143: After a restore, a page reader that continues cannot acknowledge the backup's messages

**Found by.** A model that tested the fix of bug 132.

**How it shows.** A member reads 10 messages in a page before a backup, and the next 10 after the restore. Its ack of 20 is refused, and the first 10 become a `lost` gap.

**Cause.** The peer suspects every sequence since the generation of its last subscription, because it cannot tell which later start of the cluster was the restore.
[244's fix](bug-244-old-backup-changes-cluster-id.md) made the upgrade from 0.1.0 count as such a start.

**Fix.** Only for the upgrade, which counts as the first generation again. Trusting more pages was tried, and is [142](bug-142-page-admits-undone-ack.md).
What is left to try: a peer that has followed an undone generation knows where the restore has forked.

**Test.** `upgrade_is_no_fork_for_a_peer_without_a_record` in crates/directory. tests/known_bugs/recoveries/resumed_page_reader_cannot_acknowledge.py shows the rest, and is expected to fail.
