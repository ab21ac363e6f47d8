# 1412: The cut-off replicas of a forced shard go on acknowledging (open)

**Found by** a tester, a model, on real nodes.

**How it showed.** A write quorum was partitioned, and the other side ran `cluster recover --accept-data-loss`. The quorum acknowledged a send 30 s later, for which the members got a `lost` gap.

**Cause.** A primary needs only its write quorum.

**Why it is open.** The cut-off side receives the same datagrams, none, whether the controllers have failed or an operator has forced the shard. It must serve in the first case, so it serves in the second. The options were compared by reading:

| Option | Why not |
|---|---|
| A lease from the controllers | Every shard would stop while the controllers have no majority, which the guarantees rule out |
| A lease from each of the shard's replicas | One absent replica would stop the shard while the controllers are absent, and a forced recovery may start from a former member |
| The command proves that the dropped processes have ended | A destroyed machine answers no probe, and that is the case that the command is for |
| Append the dropped history when it returns | Its sequences are below those that members have acknowledged since, and its conditions and removals may conflict |

**Test.** `test_forced_shard_stops_its_partitioned_replicas` in tests/durability/test_undone_histories.py is expected to fail.
