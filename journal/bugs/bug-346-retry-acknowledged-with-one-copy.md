# Bug 346: After the upgrade of full disks, a retry was acknowledged with one stored copy

**Found by.** A model that attacked the fix of [bug 302](bug-302-full-backups.md), and one that checked it against the model's rules. The second reported it as bug 354.

**How it showed.** 11f5469 had filled the backups' disks, and some 350 sends had ended as unknown. After the upgrade their retries were acknowledged. The loss of the primary's disk then lost them.

**Cause.** A full backup takes those entries without their rows, and they commit. A retry was answered from that commit.

**Fix.** A repeated send whose message is from before the upgrade is acknowledged only while the activated configuration has a write quorum of complete replicas. Until then it ends as unknown ([bug 358](bug-358-held-retry-blocks-calls.md)).
That covers idempotency keys and sessions. A message is from before the upgrade if it precedes the shard's first fork point.

**Rejected.** Committing those entries only with their rows is the deadlock of bug 302. Refusing the retry would be false, because the message is delivered.

**Cost.** Such a retry ends as unknown until acks or larger disks let the backups fill their holes, also if its own message is not in one.

**Test.** `retry_of_a_send_from_before_the_upgrade_ends_as_unknown_without_a_write_quorum_of_complete_replicas` in crates/shard/tests/host/upgrades.rs, and tests/upgrades/test_full_disks.py. Both use idempotency keys.

## What stays

The unknown sends are on one disk until the holes are filled. If that disk is lost, their shards need `cluster recover --accept-data-loss`, and one member may have received a message for which another gets a `lost` gap.
No acknowledged send is lost.  Three fixes were examined, and none was built:

- **Copy them.** They take several MiB, and a full backup has 0 to 3.
- **Drop them.** With three replicas, an entry that only the primary has looks the same as an acknowledged one that a rolled-back backup has lost. That would trade a lost unknown send for a lost acknowledged one.
- **Withhold them, and void them if their disk is lost.** The acks that free the disks follow them in the log, so they are applied first. They have then replaced acknowledged values of compact groups, and decided
  conditional sends and sessions' results. Voiding them needs an undo for each of those effects, and holes that a shard gives up without an operator. That may be possible.

## Why it is an upgrade step

Two more fixes were worked out against the recovery code, and neither was built.

- **Adopt a shorter log.** With W = 3, the recovery rule lets the two full backups decide without the primary, so its suffix could be dropped. A run showed that this is not the case in question.
  Before the upgrade, seven of eight shards were under-replicated, which on three hosts means N = W = 2. Of all 16,237 messages, 168 had ended as unknown (measured, one run).
- **Withhold and void**, as above. The undo can be built, but the decision cannot be made. Take one run in which the backup never stored a send, and one in which it did, the send was acknowledged, and the backup was then rolled back.
  Release 0.2.0 stores its commit index only with later records, so both can leave the same disks. Once the primary's disk is lost, voiding the send is right in the first run. In the second, it loses a saved message without a gap or an operator.

So without room for a second copy, a shard must either commit nothing, which is bug 302, or ask the operator after the loss. Withholding alone would only give every member the gap, instead of some.
The changelog has the step that makes room, and tests/upgrades/test_full_disks.py runs with and without it. Without it, the bug stays a known issue.

## The attempt to copy them

A build that sends those entries to a full backup with their rows, instead of a snapshot without them, was run on the disks of tests/upgrades/test_full_disks.py (measured).
The unknown sends survived the loss of the large disk in 3 of 3 runs. But in 1 of 3 other runs the shards committed nothing again, and none of 16,036 saved messages was delivered: that is bug 302. It was not kept.

Copying them only if they fit needs the backup's real free space, which its report lacks, and a division of it among all shards' primaries. A log that has taken the space cannot give it back. That would still leave the disks on which they do not fit.
