# Holes instead of whole copies

## Problem

At `bfec22c` a member had to hold the whole shard, and a replica that the log's tail could not continue received a whole new copy
beside its old one. Only the primary sent it, and a failover aborted it. So a restart cost the backlog in traffic and twice in space,
full disks passed shards around without end, and replacements could not keep up with departures. A drain moved no data at all.

## Options

| Question | Option | Outcome |
|---|---|---|
| The backlog | Keep a longer log | Not built. No length covers a day's absence |
| | Transfer segment files | Not built. Replicas checkpoint and compact at different times, so their files differ |
| | **Rows carry their log index; what a replica lacks is a rectangle of keys and indexes** | Chosen. One stateless request serves new replicas, returning ones, damaged blocks and a primary's reads |
| The groups' state | An index of the last change in each record | Not built. Removals and diverged logs need more, and every record type must maintain it |
| | **The receiver lists 8-byte digests of its records** | Chosen. It is generic, and right for damaged and diverged copies. Both sides still encode the whole state |
| Changes during a snapshot | Copy on write, as before | A hook in every mutation, and the log must be kept for the whole transfer |
| | **Send changed records again until none is left** | Chosen. It reuses the checkpoint's dirty set. After three times the initial records, the rest is encoded at once |
| A copy under overload | [Throttle the sends](copy-priority.md) | Deleted. Backups supply the rows, so the primary's uplink does not matter |
| Batches | A fixed 5 ms, as in the send path's model | Not built. It would limit a sequential sender to 200 sends/s |
| | **Wait for the previous commit, at most 5 ms** | Chosen. It replaces two rules and an input from the run queue |

## Results

Measured with real processes on one shared machine, data on tmpfs, 4,000-byte messages. One run each unless stated.

| Case | `bfec22c` | Now |
|---|---|---|
| 104 MB backlog; a node misses ten 2-byte messages: bytes that it receives | 90 MB | 19 kB |
| The same, and it misses 20 MB | 132 MB | 21.3 MB |
| 8 nodes with a quota of 128 MiB, one full group: copies and traffic in 30 idle seconds | 331, 10.6 GB | 0, 0.6 MB. The group is now also refused before a disk is full |
| 9 nodes at 100 Mbit/s, 208 MB; the oldest is replaced every 3 s, 18 times: messages read of 52,000 | 35,750 | All, in three runs |
| 10 nodes, 440 MB; the five holders drain at once and lose their disks: messages read of 110,000 | 0 | All, after 5.4 s |

## What was wrong at first

- **A hole may hold only committed rows.** In the first design a snapshot's hole reached to its last index. The new replica would
  then have voted for sends whose payloads it lacked. Uncommitted rows now travel in the snapshot.
- **A deposed primary vouched for nothing after its last committed checkpoint,** because an uncommitted ack may have dropped a
  message before it had a row. That looked like a corner case. The simulator found a shard whose only holder was such a primary. The
  state now keeps those messages until the ack commits, which also removed the tracking of committed checkpoints.
- **Unacknowledged appends have no congestion control.** On a simulated 10 Mbit/s uplink, 130 and 88 of 200 sends arrived, probably
  because later appends overtook repeated ones and were reported as gaps. Beyond 48 KiB in flight, appends use the acknowledged lane.
- **A fixed timeout of 5 s for row requests** never let a copy finish at 2 Mbit/s. It doubles now, and only a fast link gets
  parallel requests.
- **A history of 64 epochs** let a holder that had been away for longer conclude that its rows had diverged.
- **A slow primary** was first detected from the smoothed latency, which took 7.3 s at one send per round trip (simulated). The
  last sample now starts the measurement.

## Failover

From the controllers' verdict to a saved send takes 7.5 round trips (simulated): 1.5 to commit and send the appointment, one to
fence, one for the first entry, two for the activation, and two for the call. A better log used to cost a resignation and three
more; its last 256 KiB now come with the answer to the fence. Detection comes on top, so the target of 0.5 s plus 8 round trips is
missed at 160 ms. Appointing on the first suspicion would be safe and would save the witnesses' round trips, but overload would then
move primaries. It was not tried. [A later design](failover.md) meets the target.

## Failover under load

Measured on 20 machines with 3,000 nodes and 8 shards, at 5,000 sends/s.

| Fault | Before the port check | With it |
|---|---|---|
| A primary is killed: longest stall | 10.1 and 10.3 s | 2.1, 1.1 and 1.7 s |
| The same: failed sends | 1,214 and 2,824 | 102, 0 and 53 |
| 30% of the nodes are killed for 10 s | Sends fail for at least 25 s | Sends fail for 24 s, and all have caught up 24 s after the return |

Recovery itself took only 50 to 300 ms. The verdict waited for the grace period, and then the successor was marked down too, twice in
a row, probably because 3,000 senders reached it at once. Silence cannot tell a dead process from a busy one, but its host's kernel can.
So peers on the suspect's host check its port. That needs a second storage peer in the same network namespace.

The mass restart misses its targets by far. One shard activated only after the return, probably for lack of a recovery quorum, and the
start of 900 processes saturates the machines. Rebalancing and the detection of slow primaries then move further primaries, each of
which must agree keys with all its senders.

A split of a primary that is short of CPU was not built: shards never merge, so one burst would cost syncs for good.

## Cooldowns

In the last run above, the nodes' logs show 12 changes of primary, of which only 5 replaced a dead one. Three seconds after the single
kill, rebalancing moved the shard again, which caused 50 of its 53 failed sends. A new primary agrees a key with every sender, so for
a while loads and latencies say nothing about a placement. Now no live primary moves for 10 ms per peer after its shard's failover, or
after a mass failure. Measured as above, in this order:

| Cooldowns | A primary is killed: stall, failed sends | 30% restart: failed sends | The last failure, and the end of catch-up, after the return |
|---|---|---|---|
| On | 0.6 s, 0 | 1,491 | 8 s, 17 s |
| Off | 2.2 s, 124 | 3,597 | 7 s, 17 s |
| On | 0.7 s, 0 | 4,167 | 7 s, 17 s |

**This shows no gain.** The guess that needless moves caused the 24 s was mostly wrong: in that run one shard could not activate for
13 s, and here none was blocked. The run without cooldowns had no move after the kill or the return either. Nine in ten failures are
`overloaded` refusals while 900 processes start. The cooldowns were kept at first, and [later deleted](failover.md#slow-hosts). Their limits were:

- A move can start before 5% of the peers are marked down. One did.
- A postponed move still stalls its shard: 0.9 s, without a failed send.
- One to three primaries are still taken for slow when the load starts with no agreed keys. In the third run, a move at the end of such
  a cooldown stalled sends for 1.7 s, and 41 failed.

With 300 ms added to one machine's link, its primary was marked down and replaced within about 1 s. The longest stall was 3.1 s, and 65
sends failed. With its disk at 20 operations per second, a primary resigned after 3.5 s, and regained the role 5 s later. Such a
resignation now counts as slowness (simulated only). The benchmark does not separate the other machines' latencies.

## Losses that nothing handled

- **A backlog was given up.** Fetches of a missing row got empty answers for ever. Raising the member's `expired_through` would also
  drop earlier messages that exist and are unacknowledged. So the answer names the lost range, and no state changes. Pages of a history
  or of a compact group's values omit such a row.
- **Every log was truncated.** No recovery existed. A copy that has lost only entries is a consistent prefix, so an operator can now
  continue from the longest. Copies that have lost records still cannot be used.
- **The best log had lost uncommitted rows,** in 3 of 85,000 seeds. Its snapshot made them a hole on every replica. Treating such a
  copy as damaged at its start would miss damage that only the snapshot's read finds. The primary now resigns if the other logs suffice.

The five-minute wait for large copies was simulated once with its threshold lowered to 1 MiB: the copy starts after 300 s, at once on a
second failure, and never if the holder returns. It has no permanent test, which would need 1 GiB per replica.

## Entries that committed without their rows

With two replicas, 9 of 280,000 seeds ended with "a part of its backlog is on no live peer". The first guess was that the former member
withheld rows of entries that it had not applied. In fact it supplied all that it had. The remaining hole was always one or two indexes
that only the primary's log had. The primary had lost a block, so its snapshot declared all uncommitted rows a hole. The learner
acknowledged those entries nevertheless, and they committed. Mostly that was an epoch's empty first entry, but it could be a send.

| Option | Outcome |
|---|---|
| Keep every uncommitted row in memory | Not built. It costs a copy for each keyed send, and does not cover a restarted primary |
| The learner acknowledges nothing while its hole reaches past the commit index | Not built. Nobody could fill that hole, so the shard would never commit again |
| **A primary resigns if a hole covers entries that no other member is known to have** | Chosen. That rule existed, but only before activation, and only if recovery was safe without the local log |

A hole over empty entries is simply dropped. The price: a successor with lost blocks, whose last entries are not known to be committed,
waits for the other member instead of serving. All eight seeds that still reproduced pass, and so did 3,000 fresh ones. The scripts are in `lost_blocks.rs`.

With 3/2, a damaged log and a restart of all nodes still needs `listcast cluster recover`, and must: a send may be only on the damaged log and on one that was
rolled back, which is rule 8 of the recovery model. The command excludes that rollback, and loses nothing.

The scripts of `backlog_copies.rs` had failed once in CI, and nondeterminism was suspected. Four runs under load gave equal datagram counts. But 4 of 26 other seeds failed:
decommissioning the controllers' leader during a joint change left the outgoing voters without a majority. Any change of timing could select such a schedule for the fixed seed.
