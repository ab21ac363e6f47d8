# Bug 123: After a restore, a running peer never reached some storage nodes again

**Found by.** A model, with simulator seed 26008942 on 2e07e50. It was not shown on real processes.

**How it showed.** A member kept running through a backup and its restore. Afterwards its calls to one primary timed out, and it received nothing of that shard.

**Cause.** An incarnation is a directory version. The start after the backup and the start after the restore count on from the same version, so two processes of a node can get the same endpoint.
The member's transport kept the pair key of the undone one.

**Fix.** When the directory shows a new restore, the transport derives each neighbor's key again, and removes the neighbors whose key differs.

**Cost.** One key agreement per neighbor and restore.

**Test.** `sends_before_the_recovery_of_restored_nodes_are_delivered_or_within_a_gap` in testing/sim/tests/scripted/histories.rs.
