# Bug 761: The gateway omitted a gap for a browser without messages, and repeated gaps

**Found by.** A model that tested the clients and examples.

**How it showed.** A browser in a new room got no `gap` event for purged messages. Another got the same gap at each reconnect.

**Cause.** Position 0 meant both "new" and "before the first message", and only messages told the browser its position.

**Fix.** A browser is new only until its first page, and only if it gives no position. The first position and each gap carry an event ID.

**Test.** `test_gateway_reports_each_gap_once_to_a_browser_without_messages` in examples.
