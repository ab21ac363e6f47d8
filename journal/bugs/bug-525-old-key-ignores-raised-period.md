# Bug 525: A key from before the upgrade ignored a period that was raised after it

**Found by.** A model that tested the fixes of groups.

**How it showed.** 11f5469 saved a keyed send. After the upgrade the group's period was raised to 1 h, and a retry 18 s later was saved again.

**Cause.** Only the groups whose period was longer at the upgrade got a span for the earlier keys (see [bug
503](bug-503-key-expires-before-group-period.md)).

**Fix.** A group with a period of its own gets that span at the upgrade, or at a later change of its settings while such keys are live.

**Cost.** Such a group shows 40 bytes of keys for one period, even if it has none. The keys of a group that had left memory before the upgrade still
expire with the cluster's period, because its own is not stored; a retry then gets `group_not_found`.

**Test.** `key_from_before_the_upgrade_lasts_for_the_longer_period_of_its_group` in crates/shard.
