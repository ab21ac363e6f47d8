# Bug 245: A refused revocation or decommission took effect

**Found by.** A model that tested the operator's procedures.

**How it showed.** While some controllers paused, the command exited with 3. Within 3 s, its target was revoked.

**Cause.** The node repeats a command until it has an answer, and the leader decided each copy anew. [227's fix](bug-227-removal-counts-undetected-failure.md) put seconds between those decisions.

**Fix.** The leader remembers its last 4,096 refusals, and gives a copy the same answer. That includes the start of a drain and the recovery of a shard.

**Cost.** The record is not replicated. A copy that the network delays until another controller leads is decided anew.

**Test.** `retransmission_of_a_refused_removal_has_no_effect` in crates/controller.
