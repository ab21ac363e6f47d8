# Bug 167: A shared worker got no notice of an undone join if it had released the group

**Found by.** A model that tested the fixes of bugs 153, 162 and 163.

**How it showed.** A shared worker joined a group after the backup. All nodes, its own too, were stopped with SIGTERM, restored and recovered. It got neither `long_absence` nor `left`.

**Cause.** A stopping node has its workers release their groups, so the library repeated only a [final ack](bug-153-restore-repeats-messages-after-leave.md). The node looked for undone joins only in `position` commands.

**Fix.** An ack beyond the fork point counts too. Its event ID decides if it has one, and otherwise its sequence. It is never compared with the end of the last membership, as a position is in
[156](bug-156-fork-point-after-skip-hides-undone-join.md): a shard forgets an acknowledged leave, so each leave before the backup would give a notice.

**Rejected.** A `position` for each released group: the peer may have left it since, with the `left` going to another worker.

**Still open** (by reading). If another peer runs through the restore, the fork point follows the skip, and no ack is beyond it. The README lists this under 156.

**Cost.** An undone join gives the notice even if a leave, also undone, had followed it. Its final ack looks like that of a release.

**Test.** `named_ack_gives_long_absence_for_an_undone_join_but_not_for_a_leave_before_the_fork` in crates/member.
