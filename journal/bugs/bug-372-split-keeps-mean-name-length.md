# Bug 372: After a split, history can shrink to far below two thirds

**Found by.** A model that followed a lead in [bug 368](bug-368-churn-inflates-live-size.md), with real processes.

**How it shows.** A shard has 150,000 archived former members of a name of 1 byte, and as many of one of 255 bytes. It splits between them, and one half moves to another host.
When the disk of the short name is three quarters full, a history shrinks to 49 MiB instead of 76, of a quota of 128 MiB. No message that a member is owed is dropped.

**Cause.** Both halves keep the shard's mean name length, so the live size of one is too high until its rows are dropped. That of the other is too low, which was not tried.

**Why it stays.** A split is applied from memory, which has no name for an archived row. These options were considered, and none was built:

- A length in each locator or bucket, or an entry that corrects the mean after a scan of the rows. Each changes a stored format.
- A mean of 0 after a split. That restores [bug 364](bug-364-archived-names-displace-no-history.md) for names of equal length, for which the mean is exact.
- Limiting the live size to the used bytes. Those do not fall until a compaction, so the drop would continue down to the estimate.

**Test.** tests/known_bugs/disks/split_makes_history_shrink_too_far.py, which is expected to fail.

**Closed** by [dropping no history for a lack of space](../disk-pressure.md). `tests/retention/test_history_on_full_disks.py` runs this workload.
