# 1020: Unavailable shards delayed the durable acks of healthy shards on the same primary

**Found by.** A tester, which is a model.

**How it showed.** Without a controller leader, and while other acks waited, durable acks of healthy shards took 1 to 5 s instead of 10 ms.

**Cause.** One unavailable shard pauses the fetches to its primary. Since the fix of 1001, each round to a paused primary waited for a retry slot, which the dead primaries took.

**Fix.** A round that contains a group's first request counts as a first contact, because that group's shard has not failed to answer.

**Cost.** Such a round also carries the repetitions that are due. It still waits for the end of the pause, which grows with the cluster.

**Test.** `test_durable_ack_ignores_silent_shards` in tests/availability.
