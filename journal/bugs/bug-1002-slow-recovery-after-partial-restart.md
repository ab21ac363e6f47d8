# 1002: Sends fail for 30 s after many nodes restart or are cut off

- **Found by** a tester (a model), on a tenth of the fleet.
- **Cause:** In a second run of the fleet, the restart ended a majority of the voters, and every surviving member then verified all its groups at once. The partition was not traced.
- **Fix:** **Open.** That verification is now [paced](../readmission.md), which was not enough on a fleet with slower machines.
- **Test:** An expected failure in tests/overload/test_busy_hosts.py, which has passed in some runs.
