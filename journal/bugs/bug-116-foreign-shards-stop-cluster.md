# Bug 116: One node with an earlier cluster's `shards/` stopped every shard

**Found by.** A model that tested old, copied and foreign disks.

**How it showed.** A new node's data directory had only an old `shards/`. It was admitted, and all sends and deliveries stopped.

**Cause.** Its logs had higher epochs, which deposed the primaries for good.

**Fix.** Such a log does not descend from the active configuration, so it neither counts nor wins, and a snapshot replaces it. The controllers raise the epoch above its promise, as in [115](bug-115-founder-image-stops-shards.md).

**Cost.** One failover per shard. If the other cluster had more shards, this one [splits](bug-119-undone-split-blocks-replica.md) to match.

**Test.** `shards_of_another_cluster_neither_stop_nor_replace_a_shard` in testing/sim/tests/scripted/histories.rs.
