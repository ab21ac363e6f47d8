# Bug 108: A dropped replica that returned after 64 epochs delivered undone payloads

**Found by.** A model that tested old, copied and foreign disks.

**How it showed.** After a forced recovery and 70 restarts, a dropped node returned. About 350 of 1,600 messages arrived with undone payloads.

**Cause.** With no common epoch left in the history, the old copy's committed entries were assumed to be in the current log.

**Fix.** A history keeps the last epoch of each older era. That assumption now needs a later epoch of the copy's own era, within which nothing committed is lost.

**Cost.** A history has up to 512 positions instead of 64, one more for each start of the controllers. A copy whose era has been dropped keeps and lends no row.

**Test.** `forgotten_epoch_counts_only_if_a_later_one_of_its_era_is_in_the_history` in crates/replication; tests/durability/test_returning_disks.py.
