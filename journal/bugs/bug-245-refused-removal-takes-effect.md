# Bug 245: A refused revocation or decommission took effect

**Found by.** A model that tested the operator's procedures.

**How it showed.** While some controllers paused, the command exited with 3. Within 3 s, its target was revoked.

**Cause.** The node repeats a command until it has an answer, and the leader decided each copy anew. [227's fix](bug-227-removal-counts-undetected-failure.md) put seconds between those decisions.

**Fix.** The controllers replicate their last 4,096 refusals before they answer, and any leader gives a copy the same answer. That includes the start of a drain and the recovery of a shard.

**Cost.** A refusal takes a commit, so without a quorum the command ends as unknown. The controllers' log and snapshots have a further optional field, which stores `OperatorCommand` and `CommandError`.

**Test.** `retransmission_of_a_refused_removal_has_no_effect`, `next_leader_repeats_a_refusal` and `snapshot_keeps_the_last_refusals` in crates/controller.
