# Bug 138: An `ack_durably` that spanned a restore skipped saved sends

**Found by.** A model that tested the fix of bug 130.

**How it showed.** The ack of an undone sequence succeeded, and the client got no gap. After `cluster recover`, it ended as unknown at its timeout.

**Cause.** That of [134](bug-134-ack-in-flight-through-restore.md). And the node refused the call as `unavailable` during its check, which a library repeated only on its next connection.

**Fix.** That of 134. And the libraries repeat a call that was refused as `unavailable` after 50 ms, on the same connection.

**Rejected.** Leaving that check to the shard, which caused [145](bug-145-named-ack-hides-purged-sends.md).

**Cost.** As before, the ack succeeds once the gap has been written to a subscriber, which may not have read it yet.

**Test.** `test_durable_ack_that_is_in_flight_through_a_restore_is_refused` and `test_durable_ack_that_is_in_flight_through_a_recovery_gets_its_result` in sdk/conformance.
