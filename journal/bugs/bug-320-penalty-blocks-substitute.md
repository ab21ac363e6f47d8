# A host whose disk had recovered was refused as a substitute

**Found by** a model that tested the core, with `--replicas 3` on four hosts. One disk hung and recovered, another host crashed, and every shard stopped.

**Cause.** Placement never named a peer with a running penalty, even below the replica floor.

**Fix and cost.** Those of `bug-309-crash-at-quota.md`.

**Test.** `peer_with_a_running_penalty_is_added_below_the_replica_floor` in `crates/controller/tests/cluster/placement.rs`. A script for the simulator passed without the fix too, and was dropped.
