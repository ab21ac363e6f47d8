# 1123: A decommission that waits for space writes 3 MB/s

- **Found by** a tester (a model), with real nodes, as a regression of the fix of 1120.
- **Cause:** Each repeated scan logged the removal of a group's last admin, which keeps its role.
- **Fix:** A scan that completes no removal skips such an admin. The scans themselves go on.
- **Test:** `test_idle_shard_does_not_write_continuously` in tests/retention/test_blocked_decommissions.py.
