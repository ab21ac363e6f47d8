# Bug 787: The standby exited during an outage of its node

**Found by.** A model that tested the examples.

**How it showed.** Its node was down for 15 s. It exited with `unavailable`, and nobody replaced the host later.

**Cause.** The example retried no operation after its timeout, nor the host's sends.

**Fix.** Each operation is retried after `unavailable`, `overloaded` and an unknown outcome. Ticks have idempotency keys for that. A standby that is the only admin after
`admins_conflict` has won with an earlier attempt, and removes the former host.

**Cost.** The group stores one idempotency key per tick for the retention period. A standby whose own node was down may replace a working host, as after a shorter outage before.

**Test.** `test_standby_takes_over_although_each_operation_times_out` in examples.
