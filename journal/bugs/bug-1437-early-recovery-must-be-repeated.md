# 1437: A forced recovery right after a restart had to be repeated

- **Found by** a tester (a model), with real nodes, as a regression of the fix of 1432, in 7 of 7 runs.
- **Cause,** by reading: The directory at the command's start still lists the lost peers as live, so they count as having stopped during the command.
- **Fix:** The status marks an awaited peer whose process has not answered the controllers' roll call since their recovery. Such a peer has not run during the command. After a further change of the leader, the command must still be repeated.
- **Test:** tests/durability/test_early_recovery.py.
