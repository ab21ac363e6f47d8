# 1021: Returning members postpone the failover of a host that stays down

- **Found by** a tester (a model), with real nodes, as a regression of the fix of 1001. With 24 members that started 1 s apart, its shards took no send for 25 s.
- **Cause:** The leader ignored every suspicion of an unconfirmed process while any peer was being replaced.
- **Fix:** It does so for a replica only while replicas are being replaced. The outage is then 2.5 s.
- **Test:** tests/availability/test_returning_members.py.

## Returning replicas

- **How it showed:** Replicas that returned less than 2 s apart still postponed the failover until the last had. With 20 that start 1 s apart, a group took no send for all 20 s (simulated).
- **Fix:** The leader investigates a silent primary once one of its shards has had the replica floor back for 2 s. Before that a failover could not succeed, and these investigations number at most the primaries.
- **Rejected:** A bound by the rate of the restarts, because a large fleet would start all its investigations in the middle of its admissions.
- **Cost:** A primary that returns over 2 s after most of its shard's replicas loses its role, as it does in any other restart.
- **Test:** `failover_after_a_restart_of_all_nodes_proceeds_while_other_replicas_return` in testing/sim/tests/scripted/stale_directory.rs.
