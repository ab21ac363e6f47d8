# Bug 537: Repeated short waits for receipts still made sends time out

**Found by.** A model that attacked the fix of [bug 533](bug-533-receipt-waits-block-sends.md).

**How it showed.** With that bug's load and waits of 2 s, a tenth to a fifth of the sends ended as `unavailable`.

**Cause.** The call at the end of a wait needed no turn, so thousands queued before a send again.

**Fix.** That call takes a turn too. If none is free, the wait ends with its last result, or stays in the queue until its timeout if it has none.

**Cost.** With over 64 waits in one group, an answer can be one cycle of turns old, or come that much later.

**Test.** `waits_for_receipts_that_end_together_take_turns_too` in crates/member.
