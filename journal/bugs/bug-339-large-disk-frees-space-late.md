# 339: a large full disk freed its space minutes after a purge

**Found by** a model that read the storage's scheduler. It was not shown with real processes.

**Cause.** A compaction started 1 s per stored GiB after a change, which is 17 minutes for 1 TiB, also while sends were refused for space.

**Fix.** Once three quarters of the capacity are used, the delay is 1 s plus 10 ms per GiB, and a change brings a later timer forward.

**Cost.** On a scarce disk that keeps changing, sampling can take about 2% of the data thread (extrapolated from 0.2 ms per GiB).

**Test.** `compaction_of_a_large_storage_starts_within_seconds_once_its_space_is_scarce` in `crates/storage/tests/segments/scheduler.rs`.
