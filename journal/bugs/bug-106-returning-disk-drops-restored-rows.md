# Bug 106: A disk that returned after a restore made the cluster drop messages and keys

**Found by.** A model that tested old, copied and foreign disks.

**How it showed.** The undone history had purged messages. A node returned with that disk and led, and a quarter of the restored backlog became `lost` gaps.

**Cause.** A copy kept and lent its rows up to the index that both logs share, although its undone commits had discarded some of them.

**Fix.** A log that has left the current one has no reusable row if its further entries may be committed. The stored commit index lags, so after an accepted loss, which shows in the epochs, they all count as committed.

**Cost.** Such a replica copies its whole backlog again. So does one that had an uncommitted tail when an operator accepted a loss.

**Test.** `log_with_undone_commits_has_no_reusable_row` in crates/replication; `disk_that_returns_after_a_restore_keeps_the_restored_backlog` in testing/sim/tests/scripted/histories.rs; tests/durability/test_returning_disks.py.
