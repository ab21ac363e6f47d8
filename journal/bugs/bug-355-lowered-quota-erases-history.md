# Bug 355: A slightly lowered quota erased history without any send

**Found by.** A model that attacked the fix of [bug 341](bug-341-restarts-raise-history-base.md), which caused it.

**How it showed.** With a history at 73% of 128 MiB, one of three hosts restarted with 116 MiB, and 8% of the history was gone.

**Cause.** The stored base stays at two thirds while the disk fills to three quarters. A lower quota made the disk scarce, and that old growth droppable.

**Fix.** A start with a lower capacity adds the growth to the base, unless its drop was already due under the previous one.

**Cost.** None. That cannot raise a base above three quarters of the previous capacity.

**Test.** `restart_with_a_lower_capacity_drops_only_what_was_due` in crates/replication/src/live_size.rs.
