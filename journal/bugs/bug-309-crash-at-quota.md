# With three replicas at the quota, one crash stopped shards although a substitute ran

**Found by** a model that tested the replicated core, with `--replicas 3` on four full hosts. After one crash, half of the shards stayed in recovery, and leaves failed.

**Cause.** The primary accepts a copy on a full disk below the replica floor, but placement never named a full peer.

**Fix.** Below the floor, placement also takes full peers, and then stalled ones, whose penalty may have outlasted their fault (`add_unhealthy_peers`). Such a member has the state and follows the log. It fetches the backlog once it has space.

**Cost.** A full host takes the state of one more shard, out of its reserve.

**Test.** `full_peer_substitutes_for_a_crashed_one_below_the_replica_floor` in `testing/sim/tests/scripted/disks.rs`.
