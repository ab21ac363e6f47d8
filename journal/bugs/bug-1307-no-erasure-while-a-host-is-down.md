# 1307: Nothing sealed is erased while one of three hosts is down

**Found by.** A tester, which was a model, on real nodes.

**How it showed.** Both running hosts still had a deleted payload after 120 s.

**Cause.** A rewrite needed a write quorum of copies, and that count included the absent host.

**Fix.** An erasure needs no more copies than a new message gets from the shard's present replicas.

**Cost.** Until the host returns and the repair ends, the other messages of the segment have one copy fewer.

**Test.** `payload_is_erased_while_one_of_three_hosts_is_down_and_after_its_return` in testing/sim/tests/scripted/erasure.rs.
