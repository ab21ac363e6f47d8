# Bug 121: A member skipped the sends that restored nodes saved before `cluster recover`

**Found by.** A model that tested backup and restore.

**How it showed.** A member had received five messages that a restore undid. The restored nodes gave sequences 1 to 3 to new sends before the command. The member's cursor, 5, skipped them, and its gap started at 6.
A member that kept running also reported its old ack, so the shard dropped them.

**Cause.** A position from the undone history was taken for one of the present history.

**Fix.** A cursor below the index floor of the last restore is ambiguous. The member's node reads on from the shard's last ack, and if it finds a message up to that cursor, it delivers a `lost` gap from there to the cursor.
A running node whose directory the restore has undone discards its statuses and acks, and its subscription's positions become such cursors. Statuses from before the skip are ignored.

[Fork points](bug-126-running-member-follows-images.md) have since replaced both rules, which caused bug 124 and missed 125 and 126.

**Rejected.** Refusing the sends. Restored disks are the disks of an ordinary restart, byte for byte, and the one peer that knows better may be stopped. So the nodes would have to refuse or skip after every restart of the cluster.
Inode numbers would reveal a copy, but not a snapshot of a volume, and would stop a cluster whose disks were only moved.

**Cost.** The node cannot tell a reused sequence from a message of the backup that was acknowledged only in the undone history, so the gap may include messages that the member has.
An application that gives no cursor gets the new messages under their reused sequences. If it drops repeats by sequence, its only notice is the gap that follows them.

**Test.** `sends_before_the_recovery_of_restored_nodes_are_delivered_or_within_a_gap` in testing/sim/tests/scripted/histories.rs.
