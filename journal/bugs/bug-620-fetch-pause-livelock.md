# Bug 620: With millions of cursors, a fetch timeout blocked the event loop repeatedly

**Found by.** A model that tested the node's API.

**How it showed.** The node answered nothing for 6 to 19 s at a time, and verified 2,038 cursors per 11 s.

**Cause.** Each pause of a primary moved all its queued fetches to timers and back, in one flush. The next fetches got deadlines from the time before that, and timed out at once.

**Fix.** Those fetches are parked once per primary, 8,192 per flush, and leave only as the window has room.

**Cost.** None. The `subscribe` itself still takes time in proportion to its cursors.

**Test.** `timeout_with_many_queued_fetches_is_handled_in_bounded_steps` in crates/member/tests/inbox/fetches.rs.
