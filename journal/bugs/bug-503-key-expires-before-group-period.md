# Bug 503: A keyed retry was delivered twice within its group's retention period

**Found by.** A model that tested the features of groups, and a model that checked recorded histories.

**How it showed.** With a cluster period of 5 s and a group period of 1 h, a retry after 12 s was saved again.

**Cause.** All keys of a shard expired with their generation, by the cluster's period alone.

**Fix.** Each name keeps up to 16 spans of log indexes with a time and a count, and a key's row is live while a span has its index. A span lasts for
the longer of its own group's period and the cluster's. A scan drops the old ones. At the upgrade, or when it later gets a period of its own,
a group gets one span for all earlier keys. The first version missed the later case, which a model that tested this fix found. The keys of a group that
had left memory before the upgrade still expire with the cluster's period, because its own is not stored.

**Other options.** Expiry in the group's reviews would make a group with a period of 100 ms tick its shard's clock every 10 ms for a day. Merging the
two oldest spans at the limit would keep the oldest for ever if a name is created again and again, so the two that are closest in time are merged.

**Cost.** A deleted group stays in memory until its keys expire. A group's record grows by about 20 bytes per span, of which it usually has five at
most. The primary scans its groups eight times per cluster period while it has keys. The log has the new entries `Upgrade`, `ExpireKeys` and
`PurgeKeys`.

**Test.** `key_lasts_for_the_longer_of_its_groups_period_and_the_clusters`, `keys_of_a_name_that_is_created_again_and_again_expire_in_time` and
`key_from_before_the_upgrade_lasts_for_the_longer_period_of_its_group` in crates/shard.
