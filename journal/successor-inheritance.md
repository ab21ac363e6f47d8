# What a successor takes from the peers that move to it

**Problem.** A successor starts from the best controller log, or from a backup. Either can be older than the directories on the other disks, and than the shards' data.
Testers showed four effects: revoked tokens and kicked users were accepted again ([1423](bugs/bug-1423-successor-revives-tokens.md)), an activation was undone ([1424](bugs/bug-1424-successor-undoes-activation.md)),
the groups of a later home site vanished ([1425](bugs/bug-1425-successor-undoes-home-site.md)), and a revoked replica stayed ([258](bugs/bug-258-recovery-returns-removed-peers.md)).

**Decision.** The request for admission already carried the removals on a predecessor's disk. It now also summarizes that disk's directory. The leader asks for the tenancy only if its revision is the highest so far, so a fleet sends it about once.
The peer is admitted, and overwrites its directory, only after the leader has committed the result.

All options were compared by reading, and only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| Which state to start from | The newest directory of any peer | A member's directory has no assignments, so the log is needed anyway |
| Which tokens are revoked | Tombstones of their keys | Unbounded, and absent from the directories of 0.5.0 |
| | Every token that the peer lacks, up to its revision | A rehearsal of an older backup has a higher revision, and would revoke all tokens since that backup |
| | **Those that it lacks up to the successor's first revision, if it is of the same history** | The controllers store the history and revision that they started from |
| How a home returns | Repeat its proposal | Only one prefix is fenced at a time, a refused one shifts the ranges of the rest, and each needs all shards, which may wait for this admission |
| | Replace the homes at any time | It would hide or drop groups that were created in the successor |
| | **Replace them until the first shard has been activated** | A replica with such a group has had that directory, and its admission precedes its shard's activation |
| | **After that, store them and repeat their proposals** | Added later. The peer is admitted first, so no proposal waits for it |
| Whose homes count | Those of any peer | Built first. A member's hid the groups of older disk copies ([1431](bugs/bug-1431-member-home-hides-groups.md)) |
| | **Those of a storage peer** | Its logs are as late as its directory |
| How a forgotten kick stays so | Store the merged revision | A peer with one more change would still repeat it |
| | **Store the time of each forgotten kick** | Up to 16,384 users |
| A revoked peer with roles | Revoke it at once | Its restored disk may have the only copy of a shard |
| | **Store the revocation until the checks of `peer revoke` pass** | |

A restore of a backup takes no activation and no homes. Its shards are not later than its directory, and a later home could hide a group that the operator has restored on purpose.

## Limits

- A deferred home does not return if its prefix is in use, and the leader then logs an error. It also delays those after it until its site has had a peer.
- One storage peer with a later disk among older copies brings its homes, even if it has no replica. They hide the groups that its history had deleted.
- A peer of [another successor](bugs/bug-1438-second-restore-revives-tokens.md) passes on tokens and kicks only if this cluster knows it from its predecessor, and both have started with protocol version 6. It passes on revocations of peers too, but [no decommission](bugs/bug-1444-rehearsal-removes-members.md).
- A revoked token works until the first peer that knows of its revocation has joined.
- The members of a cluster that has never had two controllers store no directory, and pass nothing on.
- Above 64 peers, a peer that crashes has stored its directory up to a minute earlier.
