# Bug 404: The exactly-once recipe made a consumer dormant at its next restart

**Found by.** A model that followed up the leads of the tests of the clients.

**How it showed.** A consumer ended between its commit and its ack, and resumed with its cursor. After seven idle periods, its node was down for half a period,
and a message of that time became a gap.

**Cause.** The cursor hid the gap of the unacknowledged message, so the member never made progress, and dormancy counted from the last progress (bug 403).

**Fix.** Dormancy counts from when the node went down, so the old recipe loses nothing; its script passed before the manual changed. The recipe now also
acknowledges the stored cursors, which takes the peer out of the pending receipts.

**Rejected.** Treating a cursor as an ack. The client libraries pass cursors of unacknowledged messages when they reconnect.

**Cost.** None beyond that of bug 403.

**Test.** `dormancy_counts_from_when_the_node_went_down` in crates/shard/tests/host/absences.rs, whose member is up with an unacknowledged gap for ten periods.
