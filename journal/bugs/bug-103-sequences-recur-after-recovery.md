# Bug 103: After a restore or a forced recovery, a member skipped newly saved sends

**Found by.** A model that tested the known limitations.

**How it showed.** A member had received five sends that a recovery undid. Five new sends got their sequences, never arrived, and counted as acknowledged.

**Cause.** The shard continued from its last surviving sequence.

**Fix.** Each accepted loss sets an index floor (`directory/src/loss.rs`). Before it serves, a primary appends one entry whose index is that floor, and every group continues after the same number.
A send is an entry, so no lost sequence or event ID reaches it. The skipped range is owed like messages, and delivered as a `lost` gap.

No disk outlasts a restore, and a second restore of one backup must continue above the first. So the floor comes from the wall clock of the node that runs the command, at 1,024 per millisecond since 2020.
If that clock is not ahead of the known history, the floor rises by 2^33 and a random amount.

**Rejected.** A fixed or a random skip, which does not order two restores of one backup. A new `cluster_id`, which needs a manual step in every application.

**Cost.** `cluster recover --accept-data-loss` cannot know which shards were restored, so every member of every group gets a gap, or one per step of the command. Sequences, event IDs and log indexes then have 15 digits and take 7 bytes.
A span of a backlog takes 8 more bytes of memory. The log has a new kind of batch, and spans and configurations a new variant of their encoding.
Sends that restored nodes save before the command can still get undone sequences. See [bug 121](bug-121-send-before-recovery-is-skipped.md).

**Test.** `running_member_gets_a_gap_and_every_send_after_each_restore_of_one_backup` and `forced_recovery_of_a_shard_gives_out_no_sequence_twice` in testing/sim/tests/scripted/histories.rs; tests/exactly_once/test_cursors_after_recovery.py.
