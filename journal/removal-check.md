# One check for every removal of a peer

**Problem.** Testers removed the holder of a last copy in six ways (bugs 1202 to 1204). A drain counted its own copies, a decommission asked the primaries or read their summaries, and a revocation or expiry partly checked nothing. Each trusted something that can be stale: the peer's present options, its presence in the directory, or a summary.

**Decision.** `check_sealed_segments` passes only if each shard with segments has just answered that it can do without the peer, or if the peer has never had storage. The options were compared by reading, not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| Which peers are checked? | Those in a replicated table of all peers that have had storage | Every peer. That needs no format, but one unavailable shard would stop the expiry of all leases |
| Which shards are asked? | Those whose assignment has `sealed_since`. A primary drops no rows without it | Every shard. One that is unavailable and has never sealed would then block the decommission of a lost host |
| When is that mark cleared? | Never | At an empty summary, as before. A delayed one could clear it after the next drop |

Release 0.5.0 has not recorded who has had storage. So the activation of version 6 puts every known peer without a lease into the table, and until then each such peer is checked.

**Two further races, found by reading.** A primary answered from entries that a failover could undo, so the answer now waits for their commit. It first waited for all entries and a barrier, and slow disks then made every check time out (bug 1210). It could also list a rewrite, drop rows or release a surplus copy on the strength of a peer that it had just allowed to go, before its directory showed the removal. It now counts no such peer for 10 s. A removal that the controllers take longer to commit is not covered.

**Cost.** A storage peer cannot be decommissioned or revoked while a shard with segments is unavailable. In an upgraded cluster, that also holds for the members without a lease that it had at the activation.
