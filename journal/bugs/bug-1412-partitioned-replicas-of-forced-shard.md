# 1412: The cut-off replicas of a forced shard go on acknowledging (open)

**Found by** a tester, a model, on real nodes.

**How it showed.** A write quorum was partitioned, and the other side ran `cluster recover --accept-data-loss`. The quorum acknowledged a send 30 s later, for which the members got a `lost` gap.

**Cause.** A primary needs only its write quorum.

**The attempt.** The commit "Prototype: fence a primary that neither all replicas nor the controllers confirm" gives a primary a lease of 10 s, which is below the command's wait of 12 s. An entry on all members renews it, and so does an activation of the same configuration. Without the lease, an entry commits only on all members. It changes no format, and passed the 362 scripted simulations. The next commit undoes it.

| Real nodes, one run each | Without the lease | With it |
|---|---|---|
| This bug's test: two of three replicas are cut off, and the third is forced | The cut-off side acknowledges | It does not |
| The controllers are killed, with one of three replicas | 25 of 25 sends in 25 s are saved | The first 7 are saved, and the other 18 fail |
| Both of two replicas are cut off, and a former one is forced | Both sides acknowledge | Both sides acknowledge |

**Why it is open.** The cut-off side receives the same datagrams, none, whether the others have failed or an operator has forced the shard. So whatever fences it also stops sends without a controller leader: in the second row with this lease, and on every shard with one that covers the third row.
That would turn each loss of the controllers' hosts into an outage of all shards with a replica there, to limit a loss that an operator has accepted against the guide's step. The prototype also costs a commit of the controllers whenever a shard wakes after 5 s (by reading).

| Other options, compared by reading | Why not |
|---|---|
| The command proves that the dropped processes have ended | A destroyed machine answers no probe, and that is the case that the command is for. It does [wait for any that answers](../forced-recovery.md#asking-the-running-nodes) |
| Append the dropped history when it returns | Its sequences are below those that members have acknowledged since, and its conditions and removals may conflict |

**Test.** `test_forced_shard_stops_its_partitioned_replicas` in tests/durability/test_undone_histories.py is expected to fail.
