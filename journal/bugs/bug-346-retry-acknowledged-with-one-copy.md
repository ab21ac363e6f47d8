# Bug 346: After the upgrade of full disks, a retry was acknowledged with one stored copy

**Found by.** A model that attacked the fix of [bug 302](bug-302-full-backups.md), and one that checked it against the model's rules. The second reported it as bug 354.

**How it showed.** 11f5469 had filled the backups' disks, and some 350 sends had ended as unknown. After the upgrade their retries were acknowledged. The loss of the primary's disk then lost them.

**Cause.** A full backup takes those entries without their rows, and they commit. A retry was answered from that commit.

**Fix.** A repeated send whose message is from before the upgrade is acknowledged only while the activated configuration has a write quorum of complete replicas. Until then it ends as unknown ([bug 358](bug-358-held-retry-blocks-calls.md)).
That covers idempotency keys and sessions. A message is from before the upgrade if it precedes the shard's first fork point.

**Rejected.** Committing those entries only with their rows is the deadlock of bug 302. Refusing the retry would be false, because the message is delivered.

**Cost.** Such a retry ends as unknown until acks or larger disks let the backups fill their holes, also if its own message is not in one.

**Test.** `retry_of_a_send_from_before_the_upgrade_ends_as_unknown_without_a_write_quorum_of_complete_replicas` in crates/shard/tests/host/upgrades.rs, and tests/upgrades/test_full_disks.py. Both use idempotency keys.

## What stays open

The unknown sends are on one disk until the holes are filled. If that disk is lost, their shards need `cluster recover --accept-data-loss`, and one member may have received a message for which another gets a `lost` gap.
No acknowledged send is lost. tests/upgrades/test_full_disks.py shows it. Three fixes were examined, and none was built:

- **Copy them.** They take several MiB, and a full backup has 0 to 3.
- **Drop them.** With three replicas, an entry that only the primary has looks the same as an acknowledged one that a rolled-back backup has lost. That would trade a lost unknown send for a lost acknowledged one.
- **Withhold them, and void them if their disk is lost.** The acks that free the disks follow them in the log, so they are applied first. They have then replaced acknowledged values of compact groups, and decided
  conditional sends and sessions' results. Voiding them needs an undo for each of those effects, and holes that a shard gives up without an operator. That may be possible.
