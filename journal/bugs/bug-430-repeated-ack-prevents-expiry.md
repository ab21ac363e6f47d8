# Bug 430: A repeated ack kept a stalled member's messages from expiring

**Found by.** A model that checked recorded histories against the promises.

**How it showed.** A stalled member repeated its last ack with an `id` every second. Its backlog never expired, and the group stayed at `max_bytes`.

**Cause.** `decide_ack` logged `Effect::Ack` for every valid ack of a recipient, and applying that sets the recipient's `progress_clock`.

**Fix.** An ack that advances nothing is logged without an effect. The primary decides that, so stored entries apply as before. Acks without an `id`
already followed this rule.

**Cost.** None.

**Test.** `repeated_ack_is_no_progress` in crates/shard.
