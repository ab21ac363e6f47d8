# Bug 738: `joined` repeated when a shared worker was added

**Found by.** A model that tested the connections.

**How it showed.** Workers of `listen --shared` printed a group's `joined` again while the first line was unread in its pipe.

**Cause.** A release and a close waited only for the acks of messages. With `acks_membership_events` off, a membership event can be in progress too.

**Fix.** In all three libraries, a group is unprocessed until its last membership event, or a later message, is acknowledged.

**Cost.** A worker that turns the option off and never acknowledges such an event delays that group's move by 60 s.

**Test.** `test_shared_group_moves_after_the_ack_of_its_joined_or_of_a_later_message` in sdk/conformance.
