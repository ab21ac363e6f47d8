# 1010: A namespace's quota turned a failover of 0.5 s into 9 s

**Found by.** A tester, which is a model.

**How it showed.** With 1,024 shards, the controllers' leader was killed. Sends inside a namespace with a quota resumed after 9 to 11 s.

**Cause.** A new primary waits for the other shards' usage. A new leader answers only once every shard has reported, and healthy shards report every 10 ms per shard.

**Fix.** A node repeats the last usage report of each of its shards to a new leader. An unavailable shard or a split still makes the leader wait, because totals that lack a shard would let the others exceed the quota.

**Cost.** A node keeps one report per shard, and a new leader gets all of them at once.

**Test.** `new_leader_gets_the_last_usage_report_of_each_shard` in crates/cluster.
