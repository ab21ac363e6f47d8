# Bug 143: After a restore, a page reader that continues cannot acknowledge the backup's messages

**Found by.** A model that tested the fix of bug 132.

**How it shows.** A member reads 10 messages in a page before a backup, and the next 10 after the restore. Its ack of 20 is refused, and the first 10 become a `lost` gap.

**Cause.** The peer suspects every sequence since the generation of its last subscription, because it cannot tell which later start of the cluster was the restore.
[244's fix](bug-244-old-backup-changes-cluster-id.md) made the upgrade from 0.1.0 count as such a start.

**Fix.** The upgrade counts as the first generation again. A peer that has followed an undone generation suspects none before that. It stores the followed generations in `delivery.position`, so this also holds
for a node that is stopped during the restore. A stopped backup is always followed by such a generation.

**Cost.** One more unsynced write of that file per generation, also on peers without a subscriber.

**Open.** A peer that has followed no undone generation, because it was stopped since the backup, its own directory is restored, or the images are of running nodes.
Take two runs with the generations 1, 2 and 3, and a forced recovery in 3. In one, 2 is a restart and the reader has its position from there. In the other, 2 is a start from images, and the position is from the lost end of 1.
With a restored directory, the peer's disk and requests are the same in both, and only the first may accept the ack. In the other two cases, a durable range of pages per group could tell them apart, but only on a peer with one reader:
trusting the pages of any reader was tried, and is [142](bug-142-page-admits-undone-ack.md). A request for a page names no reader, so the node cannot know that it has only one.
Add to the second run another reader, which reads those pages in generation 2: that record is then equal in both runs too. It was therefore not built. A fix needs pages and acks that name their history, which programs of 11f5469 do not send.

**Test.** `upgrade_is_no_fork_for_a_peer_without_a_record` in crates/directory; `peer_that_has_followed_an_undone_generation_suspects_no_earlier_one` and its `next_process_of_a_` variant in crates/member.
tests/exactly_once/test_cursors_after_recovery.py shows the rest, and is expected to fail.
