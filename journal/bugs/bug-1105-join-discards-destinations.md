# 1105: Joins of a busy group of 40,000 delayed its shard's other groups

**Found by.** A tester, which was a model.

**How it showed.** With 500 joins and 500 sends a second, other groups' sends took 179 to 932 ms at the median.

**Cause.** Each join or leave discarded the cached destinations, so the next send looked up all members in the directory.

**Fix.** The cache records the live peers that have changed, and the next send looks up only those.

**Cost.** A new version of the directory still discards the cache, so a large group looks up all members up to ten times a second in a busy fleet.

**Test.** `send_after_a_join_looks_up_no_other_member` and `destinations_of_a_large_group_follow_joins_and_leaves` in crates/shard/tests/host/large_groups.rs.
