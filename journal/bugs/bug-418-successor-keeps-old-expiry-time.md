# Bug 418: A recreated group kept its predecessor's expiry time

**Found by.** A model that tested the features of groups.

**How it showed.** A name was created again with a short period, and the former member acknowledged the old messages. The new group's message stayed, and kept
it at `max_bytes`.

**Cause.** The review was scheduled with the longer period, and nothing scheduled another when an ack or a decommission ended the predecessor.

**Fix.** Each entry that can release a predecessor's messages is followed by a review if it has released the last.

**Cost.** One more lookup per group in an entry of acks.

**Test.** `own_period_applies_as_soon_as_the_messages_of_the_predecessor_are_gone` in crates/shard/tests/host/reviews.rs.
