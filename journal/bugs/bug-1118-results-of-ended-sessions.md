# 1118: Ended sessions kept their results without the stated limit per shard

- **Found by** a tester (a model), with real nodes.
- **Cause:** The limit of 2,097,152 results applied to each caller's record, and nothing counted all records.
- **Fix:** The primary counts them once enough calls have been logged that they may exceed it. It then logs `ForgetSessions`, by which the callers with the most results lose their longest idle sessions. A retry in such a session gets `session_expired`, as before.
- **Test:** `test_shard_remembers_no_more_results_than_its_limit` in tests/large_groups/test_replica_memory.py.
- **Cost:** It needs protocol version 6. A count visits every caller, usually once per 2 million calls.
