# Bug 507: A compact group grew past `max_bytes` and its share

**Found by.** A model that tested the features of groups, and a model that checked recorded histories.

**How it showed.** Offline members were removed from a group whose keys kept being replaced. With `max_bytes` 50,000 it retained 2 MB, and in another
run it filled the quota.

**Cause.** `make_room` subtracted the replaced value and accepted any send that added nothing, but that value stays while an ended membership is owed
it.

**Fix.** Near a limit, the replaced value is subtracted only if no ended membership is owed it, and a trim then drops it at once.

**Cost.** A group at its limit scans its recipients for each replacement of a value from before the last leave. A replacement or removal can now be
refused.

**Test.** `replaced_value_counts_exactly_while_a_former_member_is_owed_it` in crates/shard.
