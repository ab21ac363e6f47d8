# 1732: A request for receipts behind an unanswered ack ended after its deadline

**Found by.** The simulator's seed 506.

**How it showed.** A cut-off peer's `GetReceipts` was refused 24 ms after its deadline, at the peer's next wake-up.

**Cause.** Since the fix of [1705](bug-1705-later-calls-overtake-durable-ack.md), a call waits for an earlier ack. The ack timed out, and the released call was refused at once, because too little of its timeout was left. That happened after the step of the flush that gives a query the results of its calls, and no timer asked for another flush. Later results queued behind that one.

**Fix.** A flush is due at once while a query's call has a result, whichever step has ended the call.

**Cost.** None.

**Test.** `request_for_receipts_behind_an_unanswered_ack_ends_within_its_timeout` in crates/member/tests/member.rs.
