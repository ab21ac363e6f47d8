# Bug 137: A removal before `cluster recover` gave no `left`

**Found by.** A model that tested backup and restore.

**How it showed.** In the lost history, a member had left and joined again. Its removal on the restored nodes never reached the application.

**Cause.** The restored shard used event IDs again, and the library dropped the `left` as a repeat.

**Fix.** That of [130](bug-130-second-subscriber-hides-reused-sequences.md): the library lowers its last event ID to the fork point.

**Cost.** None beyond that.

**Test.** `test_membership_events_arrive_although_a_lost_history_had_their_ids` in sdk/conformance.
