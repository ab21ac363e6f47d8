# Bug 364: History did not give way to the archived former members of long names

**Found by.** The model that fixed the storage bugs, from a tester's lead. It was shown in a host test, not with real processes.

**How it showed.** Beside a history of half the quota, groups with names of 255 bytes and 500 offline members were created and deleted. The 24th creation got `storage_full`.

**Cause.** Each archived former member's row has its group's name, but the live size counted 64 bytes per row. It stayed low while the disk filled.

**Fix.** A shard's header has the mean length of those names, and the live size includes it once per archived former member. A mean, unlike a sum, stays valid in a split.

**Cost.** One field in the header. Rows of earlier releases count without their names until they are dropped. The first form caused [bug 368](bug-368-churn-inflates-live-size.md).

**Test.** `history_gives_way_to_archived_former_members_of_long_names` in crates/shard/tests/host/quotas.rs.
