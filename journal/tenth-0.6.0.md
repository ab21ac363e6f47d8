# A tenth of the fleet with 0.6.0

## Questions

1. After the fixes of [1001](recovery-traffic.md), how long do 15,000 nodes at full load need to serve again after packet loss, a partition, an overload, and a restart of 30% or of all nodes?
2. Which stages of a send make up its median and its p99?

One machine cannot answer these. It runs at most 2,400 nodes at this density, its controllers see a sixth of the admissions, and its loopback has no queues. 50 machines of 4 cores are the smallest cluster on which the collapse of 0.5.0 was measured.

The first answers raised two more questions: which messages fill the network during a recovery, and whether a late primary should leave its multicasts to the senders.

## Method

50 machines of 4 cores with 300 nodes each, 300,000 groups, 50 shards, 50,000 sends/s, ten sends a second to 4,000 members, 2% churn, and every message retained. Restarted nodes are down for 5 s.
Every figure is measured. **Each set of machines differs**, so only runs on one set compare builds. No audit found a wrong delivery. In two runs on the slowest set, about 100 deliveries were still outstanding at the audit's timeout of 40 s after a restart of all, with the old code and with the new. Their number was falling, and the cause is not known.

## Where the time goes

One run of e1abff3c, profile-guided, with [sampled stages](send-stages.md). The hypervisor took 9% of the CPU time, and up to 36% of one machine. The limit is counted as in [the full fleet](fleet-time.md#how-the-limits-are-counted), from a round trip with a p50 of 4 ms and a p99 of about 45.

| Phase | Limit | Half; 90%; last | Computing; sending; disk; stolen; waiting, % | Waiting for | Why the last were last |
|---|---|---|---|---|---|
| **A send, from call to delivery** (p50; p99; p99.9) | 9 ms; p99 50 ms. The floor had 28 and 245 | **28 ms; 238 ms; 868 ms** | 19; 39; 3; 9; 31 | The next datagram | A slower machine: the last one had 36% stolen, and its application ran 573 ms late |
| The last of 4,000 members (p50; p99) | 17 ms; p99 60 ms | 176 ms; 1,376 ms | The same | | The same. On healthy machines, the p99 was 557 ms |
| Starting the nodes | 4 s | 15.5; 20.2; 25.8 s | 45 busy; 5; 8; 42 | Not separated | Slower machines: 30% stolen |
| Creating the groups | 4 s | 9.2; 9.3; 9.4 s | 46 busy; 2; 10; 42 | Not separated | No tail |

| Part of a send, ms | p50 | p99 |
|---|--:|--:|
| The applications, their API and wake-ups, and the sender | 4.3 | 84 |
| Network to the primary and to the member | 4.6 | 27 |
| Primary: socket queue and pacing | 1.4 | 45 |
| Primary: batch wait | 5.0 | 9 |
| Primary: own sync | 2.7 | 29 |
| Primary: rest of the quorum | 6.7 | 75 |
| Primary: flush | 1.6 | 22 |
| Member: socket queue, order and repair | 1.6 | 20 |
| Sum of the sample | 28.0 | 312 |

The p50 is three times the calculated limit, and the p99 five times. Both equal the floor's on these machines. The only deliberate wait is the batch's, and [removing it](send-stages.md) costs 40% more CPU time.

## Faults

Each column is one profile-guided run on its own machines. The targets are in [the manual](../docs/performance.md#faults-on-a-tenth-of-the-fleet).

| | 9b7fa520 | e1abff3c |
|---|---|---|
| The floor's p50; p99, ms | 44; 310 | 28; 245 |
| No fault: p50; p99, ms | 28; 213 | 28; 238 |
| Node CPU per send, µs; key agreements | 900; 0.36 | 996; 0.95 |
| Cold start | 32 s | 21 s |
| 1% packet loss | 100% | 100% |
| A fifth is cut off for 13 s | Failures for 7 s more, and caught up after 23 s | Failures for under 1 s more, and caught up after 15 s |
| Twice the load for 10 s | 99.5%, and refusals for 4 s more | 94.6%, and refusals for 6 s more |
| 30% restart: in the 10 s from their start; in the next 25 s | 52%; 71%. A majority of the voters was hit | 91%; 90% |
| All restart: in the 35 s from their start; in the next 35 s | 50%; 87% | 59%; 94% |
| All restart: until 90%; until 99.9% | 53 s; over 70 s | 45 s; 64 s |

**Normal load pays about 10% more CPU time** in the second column, and its surge was worse. That run also logged the stages, checked overflows, and was within the minutes in which [backups agree keys](successor-keys.md). These causes were not separated.
In the second run, the leader changed just after the surge, after the restart of 30%, and when the load resumed after an audit. Whether a fault hit it was not checked. The restart of all had one recovery.

### When CPU time is short

On slower machines and without link-time optimization, a send took 1,300 µs, and the machines were 75% busy without a fault. **There the cluster does not recover while its load lasts**, with the old code or the new. One run each, on the same machines:

| Acknowledged, % | 9b7fa520 with the stages | 320a583b | 2c65d51c |
|---|--:|--:|--:|
| Under 1% loss | 99.4 | 96.7 | 98.7 |
| 5 to 30 s after the cut | 84 | 78 | 85 |
| At twice the load; 3 to 15 s after it | 51; 74 | 57; 68 | 66; 82 |
| After a restart of all: 35 s; the next 35 s | 12; 32 | 47; 55 | 51; 61 |
| Cold start, s | 17.0; 17.3 | 27.5, as the first run | 23.5; 26.9 |

The restarts differ in the directory's changes before them, so their gain is uncertain: on another slow set, 65282632 had 9% and 28% after a surge. That set still took 25 and 31 s to start, so [the correction of the cold start](readmission.md#what-failed) is not shown to work. A faster set took 14 to 24 s in seven starts.

## What the traffic of a restart is

A build with counters for each kind of message, which was not kept. The figures are thousands a second in the whole cluster, in one run.

| Kind | Full load | Twice the load | About 5 to 15 s after all start | 15 to 35 s | 40 to 65 s |
|---|--:|--:|--:|--:|--:|
| Datagrams between admitted peers | 672 | 866 | 9 | 245 | 614 |
| Datagrams by address | 0.2 | 0.1 | 283 | **648** | 83 |
| Chunks of directory snapshots | 0 | 0 | 9 | **22** | 3 |
| Key agreements | 53 | **342** | 1 | 46 | 158 |
| Multicasts that a late primary leaves to the sender | 0.6 | **30** | 0 | 1 | 7 |
| Fetches | 0 | 3 | 0 | 7 | 45 |

The guess had been that key agreements dominate a restart. They had 3% of one machine's samples in the last column. First every peer [downloads the whole directory](bugs/bug-1027-restart-downloads-every-directory.md), and then it catches up.

## A late primary keeps its multicasts

A primary whose commits were 50 ms late [left its multicasts to the senders](slow-hosts.md). In a surge, that shifted 60% of them to peers without the members' keys, which made all hosts later. Seven runs on one set of machines, with the variants in turn and without link-time optimization:

| Acknowledged, % | A late primary hands over | **It keeps them within its budget** | It keeps them without a budget |
|---|---|---|---|
| At twice the load | 85.9; 91.0; 87.9 | 97.6; 96.4; 95.7 | 97.5 |
| In the next 3 s | 87.5; 90.0; 91.3 | 99.5; 95.5; 94.8 | 96.0 |
| In the 15 s after those | 99.4; 98.1; 99.6 | 100; 99.7; 99.8 | 99.5 |
| Under 1% loss | 100; 99.98; 100 | 100; 100; 100 | 99.98 |
| Key agreements per send in the surge | 4.5; 3.9; 4.2 | 1.8; 1.8; 1.8 | 0.5 |
| p99 at full load, ms | 143; 442; 287 | 98; 426; 467 | 180 |
| p99 under loss, ms | 242; 606; 705 | 803; 483; 754 | 786 |

So the rule was removed. The budget stays, because it protects a link of 100 Mbit/s, and one run without it was no better. On a slow set, the last variant had 88% against 66% in the surge (one run each).

**The price** falls on a primary that lacks CPU time itself. With `fleet slowed-hosts` and the seed 2, the healthy senders' p99 rose from 104 to 165 ms, and the senders on slowed hosts had up to 8% of their sends fail instead of none (simulated). The seed 3 showed no difference. No fleet ran with machines that were slowed on purpose.

## What stands in the way

- **Restarts:** the snapshots of 1027, and then a catch-up that competes with new sends on hosts that are two thirds busy without it.
- **A surge:** refusals outlast it by 6 s. That was not traced.
- **The tail:** the machines from which the hypervisor takes a third. The floor has the same p99.

The whole fleet did not run, because the tenth misses the targets for restarts, and 1027 grows with the square of the peers.

## With the deltas stored

**Question:** Without the snapshots of [1027](bugs/bug-1027-restart-downloads-every-directory.md), how long does the tenth need after a restart of 30% and of all nodes, and what is left? One machine has too few peers for a snapshot to matter.

One run of each build on one set of machines, without a profile. The later build ran first, and has only the fix of 1027. Every delivery was right, and none was missing.
**The runs do not show the fix's own gain.** By mistake, only the later build had link-time optimization. Without it, the fixed build did about as badly as the earlier one on [other machines](#the-leaders-share-of-its-host). Only the tests show that the snapshots are gone.

| Acknowledged, % | f4e3528c | With the fix and link-time optimization |
|---|--:|--:|
| 30% restart: in the 10 s from their start; in the next 25 s | 84; 81 | 89; 96.7 |
| All restart: in the 35 s from their start; in the next 25 s | 33; 74 | 74; 99.9 |
| All restart: until 99.9% | Over 60 s | 37 s |
| Node CPU per send without a fault, µs | 1,249 | 1,050 |
| Cold start, s | 19 | 29 |

The fix does not touch the last two rows. The earlier build also had not recovered from the first restart when the second came.

- **After the restart of all,** the processes took 3 s to start, and all were admitted after 9 s. The shards became available between 9 and 20 s, on hosts that were 85 to 96% busy. The rest is the catch-up of the members, which competes with new sends.
- **After the restart of 30%,** the refusals lasted for 28 s. The leader shed datagrams for 12 s, in which it got only a fifth of a core beside the 299 other nodes of its host. So most admissions took 5 to 7 s.

### The leader's share of its host

A second, profile-guided run on other machines had 1,500 segments per shard. It acknowledged only 23% in the 35 s after a restart of all, and 58% in the next 10 s. The guess was the segments, and it was wrong: a young cluster did no better.
The leader admitted 330 peers a second, in commits that took 2 to 6 s. It is one of 300 processes on four saturated cores, and a profile showed 0.1 cores for it. In the run above, all peers had been admitted before the hosts became saturated.

Full batches suggested the limit of 1,024 admissions per commit, so a build let one commit have up to eight such deltas. Four runs on one set of machines, without link-time optimization, and each with a young cluster:

| Acknowledged in the 20 s from the start; in the next 20 s, % | 1,024 per commit | Up to 8,192 |
|---|--:|--:|
| The leader has the niceness of the other nodes | 20; 48 | 14; 41 |
| The benchmark gives the new leader a niceness lower by 10 | 29; 62 | 40; 66 |

**The larger commits were not kept.** They gain nothing while the leader lacks the CPU time for its handshakes, and one run is too little evidence for the other case.
