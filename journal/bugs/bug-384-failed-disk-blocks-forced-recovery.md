# Bug 384: A running controller whose writes fail blocks a forced recovery

**Found by.** A model that tested the fix of bug 377. 11f5469 has it too.

**How it shows.** Two of five hosts are lost, and the writes of a third fail. `cluster recover --accept-data-loss` exits with 4, and names only the lost hosts. It succeeds once the third is stopped.

**Cause (from the code).** `run_recovery` awaits a durable fence from each member that answers, and `get_outage` does not show a fence that is being stored.

**Fix.** The status names each member whose fence is not stored. An accepted loss continues without such a member after 2 s, unless it has the best log, which only the operator may give up.

**Test.** `a_successor_starts_without_a_blocked_disk_or_names_it` in crates/controller, and tests/availability/test_controller_disks.py.
