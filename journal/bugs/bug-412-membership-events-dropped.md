# Bug 412: Beyond 1,024 memberships, `joined` and `left` were dropped silently

**Found by.** Models that tested the API and the features of groups, and checked recorded histories.

**How it showed.** A peer without a subscriber was added and removed 1,100 times. Every call was acknowledged, and 1,024 pairs of events arrived.

**Cause.** At the limit, a join removed or merged a membership that had no message left.

**Fix.** A join or creation is refused as `overloaded` while the peer has 1,024 unacknowledged past memberships of the group. The old rule remains only to
replay the log of format version 2.

**Cost.** Such a peer cannot rejoin until it acknowledges, or until the memberships are dropped after seven periods.

**Test.** `memberships_of_a_peer_that_confirms_nothing_are_bounded` in crates/shard, which had asserted the loss.
