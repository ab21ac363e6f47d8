# Bug 125: A shared worker skipped the sends from before a recovery

**Found by.** A model that tested the fix of bug 121.

**How it showed.** A shared worker ran through a restore of the cluster and a restart of its node. It skipped the sends from before `cluster recover`, without a gap.

**Cause.** A library drops the sequences that it has read as repeats, and a shared subscription did not tell the node which those were. The acks that a library repeats after a reconnect were not checked either.

**Fix.** The three libraries pass their cursors in a shared subscription too. They skip nothing there, but are [checked like any position](bug-126-running-member-follows-images.md), as acks now are.
One beyond the last sequence [ends that worker's subscription](bug-635-shared-cursor-turns-messages-into-gaps.md), unless a loss is known.

**Cost.** A reconnect of a shared worker sends one cursor per group. The new libraries need a new node for that, which is the order of an upgrade.

**Test.** tests/exactly_once/test_cursors_after_recovery.py; `repeated_ack_of_a_lost_history_drops_no_message_without_a_gap` and
`read_position_of_a_shared_subscriber_gives_a_gap_after_a_recovery` in crates/member.
