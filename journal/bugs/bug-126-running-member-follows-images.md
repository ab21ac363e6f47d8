# Bug 126: A running member followed restored images

**Found by.** A model that tested the fix of bug 121.

**How it showed.** All storage nodes started from images, and the directory had not changed since those. A running member skipped the sends from before `cluster recover`, without a gap.

**Cause.** Only the directory told a member that its history was undone, and this one descended from its own. So the member kept its positions, and reported its undone ack.

**Fix.** A position names its history, and is checked against the shard's. This also fixes [124](bug-124-false-gap-after-restore.md), [125](bug-125-shared-worker-skips-after-restore.md) and most of
[109](bug-109-crashed-peer-accepts-fork.md), and replaces the rule of [121](bug-121-send-before-recovery-is-skipped.md).

- A history forks only where the controllers start a generation. Each shard logs that as a *fork point*, and its clock separates the backlog's spans there. So it knows, without a field per group, where each group stood.
- Statuses and multicasts name their generation, and a member ignores those of another. All its positions are therefore of one generation.
- In a new generation, a member asks for each group's fork point before it delivers or reports anything. A position beyond it proves a loss. The sequences between are *reused*:
  their messages become a `lost` gap, and no ack covers them before that gap is delivered.
- `delivery.position` names the generation in which the application last subscribed, and has up to 16 recently delivered sequences. The next process checks those like its own.
- A cursor or an ack beyond its fork point proves nothing, because it may come from a page. It is reused if a loss is proven, or `cluster recover --accept-data-loss` has run since, and this peer has not delivered it.
- A running member whose membership was undone, with its group or alone, gets `long_absence`. No interval is left for a gap.

**Rejected.** A gap for every cursor beyond its fork point: after an ordinary restart, a cursor from a page would get a false one. A log index in each multicast: it finds the loss, but not the group's sequence at the fork.
Storing every group's position: it grows with the memberships, and is still inexact after a crash.

**Cost.** 2 bytes per multicast and status, and 1 per fetch and answer. One log entry per shard and generation, and up to 64 records in its header. When the controllers start a generation, which is after the loss of their majority,
every running member fetches the status of each of its groups, and delivers it only then. One unsynced write of a small file per 100 ms of deliveries, or per 10 s in a cluster of over 64 peers. After a restore, an ack
with an `id` of a message that this process has not delivered is refused as `unavailable` until its check has ended. None of this was measured.

**Later fixes.** An ack call in flight through the restore is [134](bug-134-ack-in-flight-through-restore.md), and a dropped `joined` or `left` is [137](bug-137-left-is-dropped-after-restore.md).

**Test.** crates/member/tests/inbox/forks.rs; `sends_through_images_of_running_nodes_are_delivered_or_within_a_gap_without_a_recovery` in testing/sim/tests/scripted/histories.rs.
