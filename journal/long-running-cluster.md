# A long-running cluster, on real processes

**Problem.** Bounded state and the isolation of groups had been checked in the simulator, a restart only with smaller backlogs,
and the loss rate only for 65,536 shards and uniform churn.

Unless labelled otherwise, figures are measured on one shared machine with 32 cores, at a load average of 23 to 65. That load changed within runs, and dominates every p99.

| Target | Result |
|---|---|
| Memory, disk, restart time and p99 flat within 10% | No growth over 10% in 4 of 10 runs, among them all three at the lowest load. Only dormant memberships were seen to accumulate |
| 32 bytes of disk per dormant membership | **Missed:** 79 |
| A flood causes no refusal in other groups | Met |
| It leaves their p99 within 2x | **Missed:** 1.7 to 5.1x on the flooded node, 1.5 to 3.8x on another |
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

| Days retained | Shards | Lifetimes | Losses a year | Backlog outages a year | Repair, kbit/s per peer |
|--:|--:|---|--:|--:|--:|
| 0.01 | 1,059 | uniform | 2.1e-05 | 0.015 | 10 |
| 0.01 | 1,059 | heavy-tailed, new peers | 2.1e-05 | 0.011 | 9 |
| 0.01 | 1,059 | heavy-tailed, random peers | 2.6e-07 | 6.2e-05 | 3 |
| 0.2 | 14,152 | uniform | 0.00033 | 75 | 201 |
| 0.2 | 14,152 | heavy-tailed, new peers | 0.00029 | 36 | 184 |
| 0.2 | 14,152 | heavy-tailed, random peers | 3.3e-06 | 0.13 | 68 |
| 1 | 54,510 | uniform | 0.0099 | 8.9e+03 | 999 |
| 1 | 54,510 | heavy-tailed, new peers | 0.0024 | 1.4e+03 | 878 |
| 1 | 54,510 | heavy-tailed, random peers | 3.1e-05 | 19 | 340 |

Uniform churn is the worst case, and its repair takes 1% of a 100 Mbit/s link. The outages are the open risk: with a day retained, they are a million times as frequent as losses. **If departed
disks never return, each outage is a loss.** Such a fleet must keep its backlogs on stable hosts, with `--no-storage` on the others. Correlated failures and copies that share a link are not modelled.

## Not run

- Departures of real processes in the soak: its absent peers are IDs that never connect.
- The soak on an idle machine, and with 0.1.0.
- The 10 GB restart on a disk, and the flood across machines.
