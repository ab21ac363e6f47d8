# 839: The first send of an idle minority ended as unknown long after the cut

**Who found it.** A model that tested the fixes of the transport and the overlay on real processes.

**How it showed.** A site with two of five storage nodes stayed ready for 24 to 28 s after it was cut off. Sends made after 22 s ended as unknown instead of refused.

**Cause.** A primary claimed a quorum for 15 s after its last commit, although its own check had not committed. A peer's reachability check then took 12 s more,
during which it transmitted its first write to each shard.

**Fix.** A primary whose check has not committed tries all its shards after 1 s, and claims no quorum after 2 s. From the fourth attempt of a reachability check on,
a peer [holds](bug-804-minority-sends-stay-unknown.md) a new write until its shard has answered a probe. So a short outage is still only a delay.

**Cost.** In such a check, the first write to each shard waits for one more commit. An outage of all quorums makes nodes not ready up to 8 s sooner.

**Limits.** Until an idle peer has noticed the cut, its first write is unknown: for up to 10 s in a small cluster, and longer where peers ping only every 8 s.
Avoiding that would cost every idle sender a round trip.

**Test.** `first_send_of_an_idle_minority_is_refused_before_its_peers_count_as_isolated` in `testing/sim/tests/scripted/partitions.rs`.
