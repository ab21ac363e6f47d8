# Bug 161: A page reader could not acknowledge after a third restore

**Found by.** A model that tested the fix of bug 154.

**How it showed.** The ack of messages from between the first two restores was refused, and they became a `lost` gap.

**Cause.** [154's fix](bug-154-second-restore-refuses-page-acks.md) kept only the latest restore.

**Fix.** The peer keeps the latest 64 since its last subscription.

**Cost.** Up to 16 generation IDs per restore in `delivery.position`.

**Test.** `sequence_from_after_a_recovery_is_checked_only_against_the_next_restore` in crates/member, which now has three restores.
