# Bug 543: A retry evicted the oldest of a session's 131,072 results

**Found by.** A model that checked recorded histories of sessions.

**How it showed.** With a full window, one retry made the retry of the oldest call end as `session_expired`.

**Cause.** The window made room for each logged call, also for one that it already had or that was below its floor.

**Fix.** Only a new counter makes room. Entries from before the upgrade are applied by the earlier rule, so all replicas agree.

**Cost.** One more search per call while a window is full.

**Test.** `retry_evicts_no_result_of_a_full_window` in crates/shard.
