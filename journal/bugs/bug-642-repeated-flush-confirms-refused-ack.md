# Bug 642: A repeated flush confirms a refused ack

**Found by.** A model that attacked the fix of bug 637.

**How it shows.** An ack with an ID is refused during an outage. The next `flush_acks` ends as unknown, like a timeout, and its retry succeeds although the ack is unsaved.

**Cause.** `RefusedAcks::take_refusals` forgets a refusal at its first report.

**Fix.** A refusal stays until an ack of any connection covers it, or its repetition is refused for good. Meanwhile each flush saves the other acks, and then fails with `invalid_request`, which no timeout has.
The libraries take that answer for the confirmation of their other acks, because the refused call has its own error. The close code at a stop of the node had ignored refusals, and is now 1011.
The ack of a message no longer counts as covering that of a later `left`.

**Rejected.** Repeating the ack in a library's `close`: the application may have been told that it had no effect. The limit of 64 groups per connection: an overflow is now permanent, so the limit is 262,144 refusals per node.

**Cost.** The `close` of a library of 11f5469 ends as unknown at its timeout, if it has other acks to flush and such a refusal is uncovered.

**Test.** `each_flush_saves_the_other_acks_and_fails_until_any_connection_covers_a_refused_ack` and the two tests after it in crates/connection; `test_close_saves_the_other_acks_after_the_node_has_refused_a_durable_ack` in sdk/conformance.
