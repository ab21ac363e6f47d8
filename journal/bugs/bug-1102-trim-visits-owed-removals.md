# 1102: One offline member of a compact group slowed its shard a hundredfold

**Found by.** A tester, which was a model.

**How it showed.** With 400,000 removals owed to an offline member, and 300 durable acks a second, other groups' sends took 60 ms instead of 0.6, and a restart 23 s.

**Cause.** Each trim tested every removal and replaced value against the owed ranges, although it could drop none.

**Fix.** A trim looks up only the complement of the owed ranges. An index in memory separates the replaced values from the removals, because their ranges differ.

**Cost.** About 12 bytes of memory per replaced value that is owed. The results are the same, so it needs no new protocol version.

**Test.** `ack_visits_no_removal_that_an_offline_member_is_owed` in crates/shard/tests/host/large_groups.rs.
