# A long-running cluster, on real processes

**Problem.** Bounded state and the isolation of groups had been checked in the simulator, a restart only with smaller backlogs,
and the loss rate only for 65,536 shards and uniform churn.

Unless labelled otherwise, figures are measured on one shared machine with 32 cores, at a load average of 23 to 65. That load changed within runs, and dominates every p99.

The table has the present results. The sections on the soak, dormant memberships and isolation start with the first ones; the later designs are in [bounded-state.md](bounded-state.md) and [admission-control.md](admission-control.md).

| Target | Result |
|---|---|
| Memory, disk, restart time and p99 flat within 10% | In 2 of 3 runs at a steady load. In the third, only p99 rose, from 12 to 14 ms |
| 32 bytes of disk per dormant membership | 28 to 34 |
| A flood causes no refusal in other groups | Met |
| It leaves their p99 within 2x | In 3 of 4 runs; 2.5x in the fourth |
| With 10 GB, a restart serves within 2 s and copies at most twice what it missed | Met on tmpfs: 0.28 s, 1.01x |
| At most 0.1 shards lost a year | Met, extrapolated: 0.01 |

## Soak

`bench/soak.py` runs five storage nodes and four members, with a retention of 4 s. In each second:

- Each of the three clients creates and deletes up to 40 groups, and sends and acknowledges twice as many messages, with idempotency keys.
  Every group also has a member that never connects.
- 500 members of a roster of 40,000 are replaced.
- 25 peers that never connect join 20 groups each. With `--decommission`, each is decommissioned 40 s later.
- Those 21 groups get 2 MB of messages.

One storage node is killed and restarted in each period. Memory and disk are the means of the other four. The table compares the mean
of the last quarter with that of the third, in percent, and lists every complete run. Only growth fails the check. No operation failed in any, and the sum of each
step's received sequences was right.

| Run | Decommissions | Storage memory | Member memory | Disk | Restart | Rust, TypeScript, Python memory | p99, worst client |
|---|---|--:|--:|--:|--:|--:|--:|
| 1: 50 periods, closed loop | no | +3.5 | +0.4 | **+14** | **+26** | 0, +2.4, 0 | **+34** |
| | yes | −4.0 | +0.7 | +8.2 | **+11** | 0, +0.2, 0 | **+38** |
| 2: 50 periods | no | +9.0 | +0.5 | −2.4 | −17 | +0.9, +7.0, 0 | +5.7 |
| | yes | +1.8 | +1.3 | +2.1 | −1.2 | +0.1, +6.6, 0 | −11 |
| 3: 150 periods, tmpfs | no | +4.2 | +0.1 | **+16** | **+16** | 0, **+27**, 0 | −60 |
| | yes | +0.7 | +2.8 | **+21** | −7.0 | 0, **+31**, 0 | −65 |
| 4: 50 periods, tmpfs, `--max-semi-space-size=2` | yes | **+15** | +0.6 | **+20** | **+36** | 0, +1.8, 0 | −18 |
| 5: 50 periods, load 23 to 31 | no | +1.6 | +0.3 | −1.4 | +2.8 | 0, −15, 0 | −11 |
| | yes | +9.0 | +0.7 | +7.7 | −3.0 | 0, −14, 0 | −14 |
| 6: as run 4, beside run 5 | yes | −4.2 | +0.4 | +3.8 | +6.4 | +0.1, +5.9, 0 | −43 |

Run 3 had 80,000 sessions and 330,000 replacements. In its last quarter a storage node took 73 to 76 MB, a member node 16 to 17 MB, and the Rust, TypeScript and Python clients 4, 91 to 96 and 30 MB.

- **Disk and storage memory follow the achieved rate.** The first script waited for each step, so its rate followed the machine's load. It
  now keeps a schedule, but still falls behind and catches up. In run 3 with decommissioning, the disk was 92 MB in period 48, 55 MB
  at half of the rate, and 92 MB in period 148. Archived recipients stayed between 63,000 and 89,000.
- **TypeScript's memory follows the rate too:** 90 MB, then 65, then 97 to 98 for the last 20 periods or more. With a small young generation it was 76 MB (run 6), so the cause is probably V8's heap sizing.
- **A member's disk failed the check in runs 2 to 4, with decommissioning.** It moves up and down between 41 and 108 kB, probably with the stored directory deltas.

### On a machine of its own

Four cores could not follow that schedule: a client made 160 to 690 sends in a period. The default period is now 8 s with the same work, and it makes 320 to 350. From run 8 on, one departed peer in each period is a real process that is killed.

| Run | Decommissions | Storage memory | Member memory | Disk | Restart | Rust, TypeScript, Python memory | p99, worst client |
|---|---|--:|--:|--:|--:|--:|--:|
| 7: 4 s, before pages and stepped scans | no | −1.2 | 0 | −2.2 | **+18** | 0, −8.0, 0 | **+33** |
| | yes | +1.4 | +0.8 | +2.6 | **+34** | 0, +4.8, 0 | +1.9 |
| 8: 4 s | no | +5.4 | +0.3 | +4.0 | +4.3 | +0.1, +7.7, 0 | −14 |
| | yes | −5.2 | +0.3 | −3.7 | **+10.6** | +0.3, **+11**, 0 | +2.0 |
| 9: 8 s | no | +3.9 | 0 | +2.3 | +4.2 | 0, −2.8, 0 | **+21** |
| | yes | −5.0 | +0.2 | +1.4 | −8.9 | 0, +0.3, 0 | +4.6 |
| 10: 8 s | yes | +3.4 | +0.4 | +1.8 | −3.6 | 0, +0.2, 0 | −2.3 |

In run 9 without decommissions, the Rust client's p99 was 15 to 21 ms in periods 19 to 25, 8 to 14 in the third quarter and 9 to 21 in the last. That looks like the machine's varying speed, but the run was not repeated.

### Dormant memberships

The soak cannot resolve their cost, so one node got 100 groups of 5,000 absent members, four times, with a retention of 1 s. Two runs:

| Dormant memberships | Files, MB | Memory after a restart, MB | Restart, s |
|--:|--:|--:|--:|
| 500,000 | 58; 58 | 25; 26 | 0.41; 1.13 |
| 1,000,000 | 105; 103 | 33; 33 | 0.60; 0.92 |
| 2,000,000 | 176; 176 | 46; 46 | 3.58; 2.16 |

Each takes 79 bytes of files, 13 bytes of memory, and 1 to 2 µs of every restart. Its row repeats the group's name (15 bytes here) and two of the group's
sequences. The peer ID and the key already take 29 bytes, so the target needs rows that hold many members. That was not built.

## Isolation

`bench/isolation.py` has five nodes, each with a replica of all eight shards, on one disk. Raw WebSockets to one node pipeline 4 KB sends to one group. One connection to that
node and one to another send to 32 other groups in turn. A phase lasts 4 s, so a p99 rests on a few hundred sends, or on about 50 for 0.1.0's flooded node. Three alternating runs:

| | Flood | Its sends/s, thousands | Failed on the flooded node | p99 there, ms | p99 on another node, ms |
|---|---|--:|--:|--:|--:|
| 0.1.0 | none | | 0 | 8.8; 26; 13 | 9.2; 29; 13 |
| | 1 connection | 12; 8.6; 8.8 | 0 | 60; 120; 134 | 46; 54; 77 |
| | 12 connections | 9.5; 9.1; 8.1 | 100%; 98%; 100% | 110; 144; 153 | 71; 65; 115 |
| Now | none | | 0 | 8.1; 13; 9.8 | 8.3; 12; 10 |
| | of another cluster | 10; 11; 14 | 0 | 11; 14; 12 | 13; 14; 12 |
| | 1 connection | 14; 19; 20 | 0 | 25; 26; 23 | 22; 22; 19 |
| | 12 connections | 12; 17; 24 | 0 | 41; 26; 20 | 32; 26; 16 |

The median rises 2.4 to 4.4 times with 12 connections. That is the credit's rule at work: a pipeline may raise the commit latency to twice its base plus 4 ms, and the other
shards share the nodes' event loops and logs. The wrong guess was that a lower target would be enough. Three further alternating runs, with 12 connections:

| Rule | The flood's sends/s, thousands | p50 against no flood | p99 against no flood |
|---|--:|--:|--:|
| **2 × base + 4 ms** | 9.8; 22; 22 | 2.9; 3.2; 2.8 | 1.7; 5.1; 4.2 |
| 1.5 × base + 1 ms | 6.9; 13; 4.5 | 3.2; 2.0; 5.2 | 2.6; 3.8; 6.8 |
| 1.25 × base + 0.5 ms | 6.9; 4.8; 2.7 | 1.5; 2.8; 3.1 | 1.7; 3.7; 2.4 |
| A fixed window of 32 KiB | 4.3; 4.2; 2.4 | 1.5; 1.2; 2.5 | 1.9; 0.9; 2.3 |

The rule stays: only the fixed window comes near the target, and it takes most of a pipeline's throughput, also in a cluster with no other traffic. The next option to try
is that window only while the node serves other groups.

## A restart with 10 GB

`bench/restart-with-backlog.sh EXECUTABLE DIRECTORY 10000`, one run with three nodes, **on tmpfs**, so no read waited for a disk.

| | |
|---|--:|
| Ready after the start; all replicas complete | 281 ms; 365 ms |
| Missed; received | 20.0 MB; 20.2 MB |
| Files with the backlog; 15 s after it was read | 11 GB; 26 MB |
| The restarted node's peak memory | 96 MiB |
| Sending; reading the backlog | 148 s; 269 s |

By the end, compaction on the first node had counted 9.3 GB, nearly the whole backlog.

## Durability and repair traffic

`listcast-scale durability` (simulated, 1,000 idle peers) gives 7.4 s until the slowest of ten failovers, and copies at 10.9 MB/s. The failover took 3.3 s in 0.1.0, but idle pings are now
[further apart](idle-datagrams.md). The scenario's own rates still assume 65,536 shards: 0.0013 a year for the newest entries, and 0.013 for a day's backlog.

`bench/durability.py` derives the shard count from the rule for splits by backlog, without splits by load. It treats each replica's position as an independent renewal process:
detection, the five minutes that a copy of over 1 GiB is deferred, a copy that starts again if its receiver leaves, and the rest of that peer's lifetime.

- The mean lifetime is 100 minutes. It is exponential for uniform churn, and Weibull with the shape 0.5 for the heavy tail. That shape is an assumption.
- With a heavy tail, a random live peer stays three times as long as a new one. Placement by load favors new peers, so both cases are listed.
- A tenth of the departures destroy the disk, and the other disks return eventually. A loss needs all of the last holders' disks destroyed.
- A backlog outage is a moment without a live complete copy. Outages and traffic are upper estimates, because every departure is charged a whole copy.

Extrapolated, for 150,000 peers and 500,000 sends/s:

| Days retained | Layout | Lifetimes | Losses a year | Backlog outages a year | Repair, kbit/s per peer |
|--:|---|---|--:|--:|--:|
| 0.01 | 1,059 shards | uniform | 3.1e-05 | 0.017 | 10 |
| 0.01 | 1,059 shards | heavy-tailed, new peers | 3.1e-05 | 0.013 | 9 |
| 0.01 | 1,059 shards | heavy-tailed, random peers | 3.8e-07 | 7.2e-05 | 3 |
| 0.01 | 864 sealed segments | uniform | 1.5e-05 | 0.019 | 12 |
| 0.01 | 864 sealed segments | heavy-tailed, new peers | 1.5e-05 | 0.015 | 12 |
| 0.01 | 864 sealed segments | heavy-tailed, random peers | 1.8e-07 | 7.7e-05 | 4 |
| 0.2 | 14,152 shards | uniform | 0.00046 | 77 | 201 |
| 0.2 | 14,152 shards | heavy-tailed, new peers | 0.00041 | 37 | 184 |
| 0.2 | 14,152 shards | heavy-tailed, random peers | 4.8e-06 | 0.13 | 68 |
| 0.2 | 17,274 sealed segments | uniform | 1.8e-05 | 0.34 | 194 |
| 0.2 | 17,274 sealed segments | heavy-tailed, new peers | 1.7e-05 | 0.27 | 184 |
| 0.2 | 17,274 sealed segments | heavy-tailed, random peers | 2e-07 | 0.0014 | 65 |
| 1 | 54,510 shards | uniform | 0.011 | 9.2e+03 | 999 |
| 1 | 54,510 shards | heavy-tailed, new peers | 0.0029 | 1.5e+03 | 878 |
| 1 | 54,510 shards | heavy-tailed, random peers | 3.8e-05 | 20 | 340 |
| 1 | 86,372 sealed segments | uniform | 3.2e-05 | 1.7 | 959 |
| 1 | 86,372 sealed segments | heavy-tailed, new peers | 2.8e-05 | 1.3 | 907 |
| 1 | 86,372 sealed segments | heavy-tailed, random peers | 2.5e-07 | 0.0071 | 320 |

Uniform churn is the worst case, and its repair takes 1% of a 100 Mbit/s link. The outages are the open risk: with a day retained, they are a million times as frequent as losses. **If departed
disks never return, each outage is a loss.** Such a fleet must keep its backlogs on stable hosts, with `--no-storage` on the others. Correlated failures and copies that share a link are not modelled.

### Splits against sealed segments

The rows with sealed segments model the alternative of BookKeeper: 512 shards that never split for their backlog, and leave each 500,000 messages behind on the replicas of that time. The table uses a later
simulation's windows, 8.4 s and 10.8 MB/s.

| With a day retained | Splits | Sealed segments |
|---|---|---|
| Shards that take sends | 54,510, at 9 sends/s each, which share no datagram or sync | 512 |
| Losses; outages a year, under uniform churn | 0.011; 9,200 | 0.00003; 1.7, because no unit exceeds 250 MB |
| Repair traffic per peer | 1 Mbit/s | The same: a departed holder's segments are copied too |
| A returning member reads one group from | One shard | Up to 170 sets of hosts |
| Dropping a dead message | Local: the replica has the group's state | A holder must ask the shard, and one owed message keeps a segment |
| Further mechanisms | None | A table of segments at the controllers, with its own placement, repair and drains |

Sealed segments are the better design for a fleet that retains most of a day at its peak, and gain little up to a hundredth of a day. Splits stay because both meet the limit of 0.1 losses a year, and
segments need a second replication protocol. What splits cost there is the send path: with 1,300 shards, about its share of those, the slice was overloaded at half load. Fast decommissioning or a shorter retention avoids that.

## Not run

- The soak with 0.1.0.
- The 10 GB restart on a disk. With 6 GB on a virtual disk, a node was ready in 197 ms and received 1.01 times what it had missed.
- The flood across machines.
