# Bug 384: A running controller whose writes fail blocks a forced recovery (open)

**Found by.** A model that tested the fix of bug 377. 11f5469 has it too.

**How it shows.** Two of five hosts are lost, and the writes of a third fail. `cluster recover --accept-data-loss` exits with 4, and names only the lost hosts. It succeeds once the third is stopped.

**Cause (from the code).** `run_recovery` awaits a durable fence from each member that answers, and `get_outage` does not show a fence that is being stored.

**Fix.** None was tried, for lack of time.

**Test.** tests/known_bugs/histories/failed_disk_blocks_forced_recovery.py, which is expected to fail.
