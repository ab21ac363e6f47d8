# 1119: A replica took several times the memory that the guide stated

- **Found by** two testers (models), with real nodes. Small groups took up to five times as much, and stored sessions seven times.
- **Cause:** The formula had only memberships and callers. Each session also had a B-tree node for its few groups, and each key of a compact group up to three allocations.
- **Fix:** The formula has a row for each item, from [measurements](../old-shard.md#memory). A session's groups are a vector, and short keys are inline. A group still takes 500 bytes.
- **Test:** `test_memory_of_small_groups_follows_the_deployment_guide` in tests/large_groups/test_replica_memory.py. **It is weaker than before,** because the guide's formula was corrected: its limit rose from 117 to 390 MiB. That includes the factor of 1.5 for starts and checkpoints, although the test measures an idle node. So for small groups this is a correction of the documentation, and no saving of memory.
- **Cost:** None.
