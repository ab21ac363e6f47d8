# 1217: On slow disks, a shard with archived members got no new replica

**Found by** a tester, a model, on real nodes, as a regression of the fix of [1427](bug-1427-given-up-backlog-ends-memberships.md).

**How it showed.** With 50,000 archived members and 30 ms per read, sends failed for over 90 s after the loss of a backup.

**Cause,** by reading: The snapshot waited for one lookup per page, and a batch of 256 made the primary's disk count as stalled. The fix had been measured only on fast disks.

**Fix.** That of 1427 is undone. Smaller batches would avoid the stall, but the shard would still wait for every lookup. Its later fix reads nothing for a snapshot.

**Test.** tests/availability/test_slow_archive_reads.py.
