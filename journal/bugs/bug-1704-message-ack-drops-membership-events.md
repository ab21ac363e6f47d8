# 1704: The ack of a later message dropped unprocessed `left` and `joined` events

**Found by** a tester (a model) of the clients, on release 0.5.0.

**How it showed.** With `acks_membership_events` off, a message's handler ended before those of the `left` and `joined` before it. After a crash, neither event repeated.

**Cause.** The libraries forgot an unprocessed event once a later message was read, although a node's acks are cumulative. The node also took the ack of any later message for that of `long_absence`.

**Fix.** A group's progress lists its events from the first unprocessed one on. The ack passes none of those, in its sequence or its event ID. The node infers the ack of `long_absence` only for a subscriber without a `subscriber_id`. Holding back every group's acks behind that notice was the alternative, which needs a barrier per group in three libraries.

**Test.** `test_ack_passes_no_unprocessed_membership_event` in sdk/conformance/test_acks.py, and `library_does_not_confirm_long_absence_with_the_ack_of_a_later_message` in crates/connection. One case of `test_shared_group_moves_after_the_ack_of_its_joined_or_of_a_later_message` asserted the bug, and now uses the cumulative `ack`.

**Cost.** A program that turns the option off and never acknowledges a `joined` now holds back its group's `ack_message`.
