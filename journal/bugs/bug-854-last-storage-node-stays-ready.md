# Bug 854: The last storage node stayed ready without a quorum

**Found by.** A model that attacked the fix of [bug 848](bug-848-node-stays-ready-after-orderly-stop.md).

**How it showed.** Two of three storage nodes got SIGTERM. After 60 s the third answered `/healthz` with 200, and its sends ended as unknown after 10 s.

**Cause.** A controller or primary with nobody else to ask passed its check of reachability, whether or not it had a quorum.
An isolated node also accepted sends to its own shards as long as any peer answered it.

**Fix.** A node passes that check alone only with a leader or a committing shard, and its own entry in the directory does not count as a live controller. An isolated node without either refuses sends to its own shards too.

**Cost.** While no other controller is live, an idle primary appends empty entries to learn whether it can commit.

**Test.** `last_storage_peer_is_not_ready_and_refuses_writes_until_the_drained_ones_return` in crates/peer.
