# 1114: After a failover with 4,000 segments, `status` shows none for a minute

**Found by.** A tester, which was a model, on real nodes.

**How it showed.** For 56 s, `status` showed no segment and `any 0 more hosts`, although every copy was intact.

**Cause.** A new primary sends its summary once every copy is confirmed, and it queried 256 copies a second. That limit was meant for key agreements, which are per holder.

**Fix.** A review queries up to 256 holders, each for up to 2,048 copies. The holders also [report to a new primary](bug-1308-old-copies-outlast-their-release.md) within 18 s, which bounds the time for a shard with thousands of holders.

**Cost.** A query and its answer have up to about 70 KB each.

**Test.** `status_shows_all_copies_soon_after_a_failover` in testing/sim/tests/scripted/many_segments.rs.
