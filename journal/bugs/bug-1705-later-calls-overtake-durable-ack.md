# 1705: Later calls overtake `ack_durably`

- **Found by** a tester (a model), with real nodes and all three libraries.
- **Cause:** The member deferred an ack until it had the group's status, and transmitted later calls meanwhile.
- **Fix:** A durable ack is a barrier in its group's queue (crates/member/src/calls/ack_barriers.rs). The ack itself waits behind no call.
- **Test:** `test_later_call_waits_for_ack_durably` in the conformance suite.
- **Cost:** A call that follows a durable ack of its group waits for one more round trip.
