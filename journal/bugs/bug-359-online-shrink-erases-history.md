# Bug 359: A file system that shrank under a running node erased history

**Found by.** A model that attacked the fix of [bug 355](bug-355-lowered-quota-erases-history.md).

**How it showed.** With a history at 73% of the capacity, a file system went from 140 to 130 MiB. 6 to 8% of the history was gone without any send.

**Cause.** That of bug 355, whose fix applied only to a start.

**Fix.** Every update of the live size applies the same rule (`LiveSize::record_capacity`).

**Cost.** None. As at a start, a decrease of less than a 128th of the capacity is not noticed.

**Test.** `capacity_that_falls_slightly_at_run_time_drops_no_history` in crates/shard/tests/host/quotas.rs.
