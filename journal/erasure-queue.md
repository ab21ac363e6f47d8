# The queue of erasures

**Problem.** The erasure of a sealed payload was a side effect of the rewrite of sparse segments, and inherited its limits: the lowest priority, key order, a full write quorum, and knowledge that a new primary rebuilds at four segments a second. The old copies were then released once. Testers kept payloads on disks in each of these ways (bugs 1306 to 1310).

**Decision.** An erasure is a draft with a purpose of its own. The options were compared by reading and calculation.

| Question | Chosen | Rejected |
|---|---|---|
| What is the queue? | The marks in the table of segments, by index. A replacement gets the highest index, so a segment waits for each other one at most once | The index of each deletion in the record. It is strictly oldest first, but changes the effect of a released entry |
| Erasure or run? | They alternate within a shard | Erasures first. Steady deletions would stop the sealing, and fill the replicas' disks |
| Among the shards of a process? | Tickets in arrival order, apart from the permit for other drafts | That permit. Its holder takes it again at once, and a segment of a run takes 32 s at 2 MiB/s (calculated) |
| A segment of the present run? | It is built again from its rows | An early drop of the rows, which needs a full write quorum |
| Who finds a forgotten copy? | The primary repeats a release until it is confirmed, and a holder reports to each new primary | Reports every 20 s. Their cost grows with all copies, and not with the changes |

A shard with 27,000 placements can have 20,000 holders, each of which needs a key agreement with a new primary. So they spread their reports over 16 s.

**Exceptions that stay.** A damaged file of rows, and a copy in quarantine after a restore or an accepted loss, may be the only copy of other messages. Neither can be rewritten: the damaged blocks cannot be parsed, and no primary lists the quarantined copy, whose holder has no group state. Deleting either would trade a late erasure for a loss.

**Not changed.** A segment that two shards share is erased once the other half has rewritten its part, within an hour of its primary's start.
