# 1431: A member's later home site hid the groups of a successor from disk copies

**Found by** a tester, a model, on real nodes.

**How it showed.** The copies had the groups `team-*`. Those were deleted later, and the prefix got a site. The successor answered 404 for all eight.

**Cause.** The fix of [1425](bug-1425-successor-undoes-home-site.md) took the homes of any moving peer, although no shard's log was that late.

**Fix.** Only a storage peer passes on homes. The leader tracks their revision apart, so that a member's tenancy does not make it skip them.

**Test.** `test_successor_from_images_keeps_groups_of_a_later_home_site` in tests/durability/test_successor_inheritance.py.

**Cost.** The tenancy is sent once more if a member joins first.
