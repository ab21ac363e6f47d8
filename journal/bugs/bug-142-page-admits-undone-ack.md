# Bug 142: After a restore, any page read let a subscriber's undone ack skip sends

**Found by.** A model that tested the fix of bug 132.

**How it showed.** An operator read one page on a consumer's node. The consumer's ack of a lost history was then saved, and skipped ten sends without a gap.

**Cause.** A regression of [132's fix](bug-132-page-reader-cannot-acknowledge.md), which trusted the pages of any reader on the peer.

**Fix.** Pages count only on a peer that has never subscribed. There, two readers still cannot be told apart, as in [130](bug-130-second-subscriber-hides-reused-sequences.md).

**Cost.** A page reader on any other peer has [143](bug-143-resumed-page-reader-cannot-acknowledge.md).

**Test.** `ack_after_a_recovery_is_trusted_for_the_sequences_that_pages_have_shown` in crates/member.
