# 1122: A decommission that waits for space keeps expired peers out

- **Found by** a tester (a model), with real nodes, as a regression of the fixes of 1111 and 1120.
- **Cause:** A shard reports one version for all its removals, and that stays before the first peer whose archived memberships do not fit.
- **Fix:** **Open.** The fix of 1111 stays, because without it the shard stops. A report for each peer would also fix 1011.
- **Test:** An expected failure in tests/retention/test_blocked_decommissions.py.
