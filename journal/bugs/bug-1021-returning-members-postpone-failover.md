# 1021: Returning members postpone the failover of a host that stays down

- **Found by** a tester (a model), with real nodes, as a regression of the fix of 1001. With 24 members that started 1 s apart, its shards took no send for 25 s.
- **Cause:** The leader ignored every suspicion of an unconfirmed process while any peer was being replaced.
- **Fix:** It does so for a replica only while replicas are being replaced. The outage is then 2.5 s.
- **Test:** tests/availability/test_returning_members.py.
- **Not covered:** Replicas that return less than 2 s apart still postpone it until the last has. A bound by the rate of the restarts was rejected, because a large fleet would start its investigations in the middle of its admissions.
