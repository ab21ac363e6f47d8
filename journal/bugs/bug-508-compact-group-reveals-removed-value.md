# Bug 508: A new member of a compact group read values that were removed before its join

**Found by.** A model that tested the features of groups, and a model that checked recorded histories.

**How it showed.** A former member was still owed a value whose key had been removed. A later member read it from `/messages`.

**Cause.** `plan_page` let a member of a compact group read from the start, to show it the current values.

**Fix.** Of the messages before its join, a member reads only current values, and removals within the history.

**Cost.** None.

**Test.** `new_member_of_a_compact_group_reads_no_value_that_was_replaced_before_its_join` in crates/shard.
