# Bug 153: After a restore, a subscription repeated the messages of a group that its peer had left

**Found by.** A model that tested the fix of bug 139.

**How it showed.** A subscriber acknowledged the backup's messages and left. After the restore, the same subscription got `joined` and those messages again.

**Cause.** A library forgot a group at `left_confirmed`, and the restore undid the leave and the acks.

**Fix.** Each library keeps a *final ack* for the last 16,384 groups that it has left or [released](bug-163-late-ack-after-release.md): the position and its history. In each new history it repeats that once, as an ack that
[names its history](bug-130-second-subscriber-hides-reused-sequences.md). The node saves it up to the fork point, and reports reused sequences as a gap. Beyond the bound, which docs/clients.md states, the oldest group is forgotten as before.

**Rejected.** Sending a `position` and a cursor instead: other shared workers would still get the repeats, and each regular leave could give a needless `long_absence` ([156](bug-156-fork-point-after-skip-hides-undone-join.md)).
A record in the node: its directory may be restored too.

**Cost.** One record per such group, and one command and fetch per record after a restart of the whole cluster. With the full table in three clients, the first delivery after such a restart took 0.48 to 0.83 s
instead of 0.01 to 0.09 s (measured, three restarts each; the new build was of the dev profile). A `close` also waits for these acks, so it fails if their shard has been unavailable since that restart.
An undone leave gives no second `joined`, as before if the backup had its ack.

**Test.** `test_undone_leave_repeats_no_message_and_a_late_ack_skips_none` in sdk/conformance. No test in CI reaches the bound.
