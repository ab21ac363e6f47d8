# An extra replica for a large backlog

Release 0.5.0 removed this mechanism, because [sealed segments](backlog-tier.md#step-3-dropping-the-rows) keep every replica small.

**Problem.** The limit is one lost shard in ten years, when a tenth of the departures destroy the disk. If every group
retains a whole day at the peak rate, five replicas lose 0.46 shards a year (0.33 at the 11 MB/s that an earlier run copied).
The hundred busiest groups have 22 GB each, no split divides a group, and a copy takes 35 minutes at 100 Mbit/s.

## Options

All rates are extrapolated with the formula of the design's `models/durability.py`, from the windows of
`listcast-scale durability`: 4.7 s until a copy starts, then 10.2 MB/s.

| option | shards lost per year | outcome |
|---|---|---|
| Five replicas | 0.46 | The starting point |
| Six replicas everywhere | 0.018 | Every send of every cluster pays for a fifth backup |
| Copy from all backups at once | 0.46, since the receiver's link is the limit too | Not built |
| Spread one group's backlog over shards | | Not built. Fetches and trimming would span shards |
| **One more replica while the backlog is large** | **0.018** | Chosen. At the worst case 4,558 of 65,536 shards have it |

## Decision

- The primary asks for the replica from 4 GiB divided by the payload limit, which is 1,048,576 messages, and releases it at
  half of that. Replicas count their messages and not their bytes, and a byte count would have changed the stored group.
- The length of the target is the only state, so it survives a new leader and no stored format changes.
- The write quorum grows with it, from 4 to 5, so a recovery still needs two replicas. `listcast-model` already covered
  configurations of one more than the replica count.
- The layout over three sites is 3 + 2 + 1. The even 2 + 2 + 2 would put the farthest site into every write quorum, and
  raise the slowest path from 180 to 200 ms (calculated).

## What the formula hides

It assumes that each lost replica is back after one copy time. In fact all copies leave through the primary's uplink, so k
of them take k times as long. For n replicas that multiplies the rate by (n − 1)!, the stationary result for a shared server.

| Shards lost per year | The formula | Copies side by side | Copies in sequence |
|---|---|---|---|
| Five replicas, a whole day | 0.46 | 11 | |
| With the extra replica | 0.018 | **2.2** | **0.044** |
| With it, a fifth of a day | 0.000007 | 0.0008 | 0.00003 |

So the extra replica alone would have met the target only on paper. A shard that has one now sends its whole copies one at
a time. The last column solves the chain of missing copies at the start of each copy. It counts the smaller shards side by
side.

## Still open

None of these figures counts departures that keep the disk. A replica that is away for longer than the 16 MiB log tail gets
a whole copy, and a new primary starts its copies again. At 1% of departures a minute, a shard of 22 GB would need about
twice its primary's uplink for that, and would run with fewer replicas in sync. The old copies stay on their disks until a
configuration no longer names their peers. The fix is a copy that sends only the rows which the receiver lacks.

## Tests

Every fourth seed of `listcast-sim` gives a shard its extra replica from two messages: 4,000 fresh seeds passed with it. Two
scripts cover the grant, the release and the sequence of copies, and `operations::extra_replica` runs real processes.
