# Report 536: A pipelined deletion overtakes a request for receipts (no bug)

**Found by.** A model that attacked the fix of [bug 533](bug-533-receipt-waits-block-sends.md).

**How it shows.** `receipts` and then `delete` in one write: the first gets `group_not_found`, also on 11f5469.

**Cause.** A query's first call leaves at the next flush or, since that fix, at its turn.

**Why it stays.** It breaks no promise. Since before 11f5469, docs/guarantees.md says that a pipelined read may see later calls, and a wait for receipts must see them. A program that needs the answer waits for it before it deletes.

**Test.** None.
