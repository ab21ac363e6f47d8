# 1604: Receipts confirmed a message that an expired member or an ended device never got

**Found by.** A tester, which was a model.

**How it showed.** After a member's lease or a device's session had ended, receipts showed nobody pending for a message that it had missed.

**Cause.** Both removed the recipient without a trace, unlike the drop of an old membership.

**Fix.** Both raise `last_dropped_sequence`, so receipts up to the last missed message are refused. A recipient that has acknowledged everything counts as a completed membership.

**Cost.** It needs protocol version 6. One device that unsubscribes while it is behind makes the receipts of the messages so far unavailable. Keeping it pending would need a former member per ended session, which can never acknowledge.

**Test.** crates/shard/tests/host/receipts.rs.
