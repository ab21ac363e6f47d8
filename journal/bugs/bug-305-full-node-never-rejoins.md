# A full node that was cut off never got its replicas back

**Found by** a model that tested the replicated core. Two of five full nodes were cut off for 8 s, and stayed full and unused after the backlog was gone. One crash then stopped every shard.

**Cause.** Placement added only peers that were not full. A former member receives no log, so it never learned that its rows were dead.

**Fix.** A target that healthy peers cannot complete takes its present and former members, whatever their condition (`add_unhealthy_peers`). Where a healthy substitute exists, it replaces the full holder as before, whose copy is then released.

**Cost.** None.

**Test.** `full_peers_that_were_cut_off_get_their_replicas_back` in `testing/sim/tests/scripted/disks.rs`.
