# Bug 132: After a restore, a reader of pages could not acknowledge the backup's messages

**Found by.** A model that tested backup and restore.

**How it showed.** A member that had never subscribed read 20 restored messages in pages. Its ack was refused, and a subscription then got a `lost` gap for them.

**Cause.** A regression of [128's fix](bug-128-ack-after-recovery-has-no-effect.md). The peer suspects every sequence since the generation of its last subscription, unless it has delivered it since. A page did not count as a delivery.

**Fix.** The peer remembers, for up to 65,536 groups, the contiguous range that pages have shown in this generation. An ack call within it is checked only for the position at which those pages began.

**Cost.** As in [130](bug-130-second-subscriber-hides-reused-sequences.md), the node cannot tell whether the same application has read the pages. An ack is still refused if the pages began beyond the last replicated ack,
and in a generation after the last subscription.

**Test.** `ack_after_a_recovery_is_trusted_for_the_sequences_that_pages_have_shown` in crates/member.
