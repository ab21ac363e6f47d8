# 1437: A forced recovery right after a restart must be repeated

- **Found by** a tester (a model), with real nodes, as a regression of the fix of 1432, in 7 of 7 runs.
- **Cause,** by reading: The directory at the command's start still lists the lost peers as live, so they count as having stopped during the command.
- **Fix:** **Open.** The fix of 1432 stays, because it prevents a loss. The controllers' roll call knows which processes have answered since the restart.
- **Test:** An expected failure in tests/durability/test_early_recovery.py.
