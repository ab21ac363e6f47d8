# 1002: Sends fail for 30 s after many nodes restart or are cut off

- **Found by** a tester (a model), on a tenth of the fleet.
- **Cause:** Not traced. It is probably the [traffic of the recovery](../recovery-traffic.md), as in 1001.
- **Fix:** **Open.** The fixes of 1001 have not run on a fleet.
- **Test:** An expected failure in tests/overload/test_busy_hosts.py, which has passed in some runs.
