# Bug 128: After a recovery, an acknowledged ack had no effect

**Found by.** A model that tested the fix of bug 126.

**How it showed.** A member that had never subscribed read restored messages in pages. Its ack with an `id` succeeded, but its cursor stayed, and a later subscription got a false `lost` gap.

**Cause.** A regression of [126's fix](bug-126-running-member-follows-images.md). Without a delivery record, every message counted as being after the fork. And an ack call in a reused range was lowered silently.

**Fix.** No history forks before the first generation, so its messages are never suspected. An ack call is never lowered: it takes effect, or is refused with the cause.

**Cost.** A peer that has never subscribed still cannot tell a restore from an earlier restart of the cluster. After a forced recovery, its ack of a message from after such a restart is refused, until it has read the gap or
acknowledges a newer message.

**Test.** `peer_that_has_never_subscribed_suspects_no_message_of_the_first_generation` and `repeated_ack_of_a_lost_history_drops_no_message_without_a_gap` in crates/member.
