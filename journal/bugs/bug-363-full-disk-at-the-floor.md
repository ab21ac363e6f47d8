# Bug 363: At the replica floor, history on a smaller disk does not give way

**Found by.** The model that fixed [bug 356](bug-356-absent-host-keeps-history.md), of which it is the rest.

**How it shows.** With one quota of 24 MiB and four of 256 MiB, two large hosts are killed. Once history has filled the small disk, every send is refused until one of them returns or is decommissioned.

**Why it stays.** The floor needs all three live disks. A send can then be saved only with two copies, which the guarantees forbid, or by dropping history until it fits the small disk. That can be almost all of it,
although the complete shard has room, and it cannot be undone when a host returns. A refusal loses nothing, so that was not built.

**Tests.** tests/known_bugs/histories/full_disk_at_the_floor_keeps_history.py, expected to fail. `full_disk_that_the_floor_needs_refuses_sends_and_drops_no_history` in testing/sim/tests/scripted/disks.rs checks that nothing is lost.

**Closed** by [dropping no history for a lack of space](../disk-pressure.md). `tests/retention/test_history_on_full_disks.py` runs this workload.
