# 1040: An idle shard never hands over to a successor that was slow once

- **Found by** a model, in the debug logs of a cold start of 600 nodes on three cores. In two of three starts, about 28 shards were still moving at the timeout of 40 or 150 s, and one finished every 5 s or so.
- **Cause:** A primary does not hand over to a follower that is much slower than the others. A new follower's only samples came from the busy start, and an idle shard took no further one. The controllers replace only one slow host at a time. The log shows the waiting handovers, and the rest is from the code.
- **Fix:** While a handover waits for that reason, the shard appends an empty entry every 500 ms, as it does for a suspended follower.
- **Cost:** Two commits a second for such a shard.
- **Test:** `idle_shards_hand_over_to_successors_that_were_slow_while_they_joined` in testing/sim.
