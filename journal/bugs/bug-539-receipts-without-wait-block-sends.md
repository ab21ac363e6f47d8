# Bug 539: Requests for receipts without a wait still made sends time out

**Found by.** A model that tested the client libraries and the fix of [bug 537](bug-537-short-receipt-waits-block-sends.md).

**How it showed.** Four peers kept 4,000 requests with `wait_ms` 0 in flight in a group of 40,000 members. About 40% of their sends to it ended as `unavailable`.

**Cause.** Only requests with a wait took turns.

**Fix.** Every request for receipts takes a turn.

**Cost.** A peer has at most 64 such calls to one group in flight.

**Test.** `requests_for_receipts_without_a_wait_take_turns_too` in crates/member.
