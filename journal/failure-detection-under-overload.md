# Telling a slow peer from a dead one

## Problem

At twice the capacity, healthy peers were marked down: 1 or 2 of 64 in two of three runs, and 70 times among 300 nodes on
two cores. Each verdict on a primary starts a failover and a whole copy, on machines that have no CPU for either. The scheduler
gives a primary no more CPU than any other busy process, so its pongs wait in its socket for longer than a witness waits.

All figures are measured on a shared machine with a load average of 100 to 450, without link-time optimization.

## Options

| Option | Outcome |
|---|---|
| Longer witness timeouts | Tried earlier, with no effect. It also slows every failover |
| A lagging peer tells the leader | Not built: under fleet-wide overload that is load per peer |
| Any datagram from the suspect counts as an answer | Not built: it hides a peer that can send but not receive |
| ICMP port unreachable as proof of death | Not built: it is unauthenticated, and a lost machine sends none |
| **The verdict waits in proportion to how late live peers answer** | Chosen, after Lifeguard's local health |

## Decision

- A witness reports its late-acknowledgment delay, or its recent ping round trip if that is longer. Under overload these were
  200 to 900 ms. Witnesses are a random sample, so one starved host does not slow the verdicts of a whole fleet. Above
  1,024 peers the leader's own delay is ignored, because some of its many neighbors are always late.
- The leader also remembers each host's slowest answer to a probe for 20 s.
- After the first evidence, the verdict waits for 12 times the largest of these delays beyond 120 ms, at most 5 s, and then
  needs a new round. A pong that arrives after its probe has failed is still reported, and ends the investigation.
- A controller's election timeout is at least three times the longest recent gap between heartbeats, at most 2.5 s.

The regression test found an older defect. A witness stretched its probe to 1.7 s while the leader's round ended after 700 ms,
so a dead peer was not marked down for as long as other peers were slow. A witness now keeps to the round.

The cost: under overload, a real failure takes up to 5 s longer to detect.

| Run | Before: marked down, elections | After |
|---|---|---|
| 64 nodes at twice the capacity, three runs ([command](admission-control.md)) | 0, 2, 1; 2, 1, 1 | 0, 0, 0; 1, 1, 1 |
| 300 nodes on two cores, at up to four times the capacity, one run | 70; 19 | 0; 1 |

The first election creates the cluster. These runs include the changes to admission control, whose share was not separated.
In two other runs with 300 nodes, an earlier build marked down 2 and 3 peers in the cluster's first 3 s, when no
witness had a history. A controller that is silent for 3 s is still replaced: about two per run.

## A killed primary

```sh
listcast bench --nodes 64 --groups 5000 --replicas 3 --write-quorum 2 --rate 4000 --duration 10s \
    --node-cpus 0-2 --driver-cpus 3 --kill primary
```

| Run | p99, ms | p99.9, ms | Longest stall, ms |
|---|---|---|---|
| No kill, which is past the limit of 50 ms | 65 | 82 | 94 |
| SIGKILL of the busiest primary | 164; 336; 221 | 672; 819; 705 | 700; 870; 764 |
| The same with 8 nodes, the default replication and 2,000 sends/s, for 4 s | 418; 475; 434 | 721; 655; 606 | 629; 710; 625 |

Every send was acknowledged.

## A mass restart

The same command with `--rate 2500 --restart-share 30% --downtime 2s` instead of `--kill`, alternately. Without the restart,
p99 is 31 ms at 3/2 and 45 ms at the default 5/4.

| Replication | Before: p99 of undisturbed members, ms | With change 1 below | With changes 1 and 2, run later |
|---|---|---|---|
| 3/2 | 1,180; 1,966; 434 | 2,425; 377; 492 | 1,802; 2,425; 2,032 |
| 5/4 | 1,409; 1,704; 1,606 | 1,212; 655; 1,311 | 770; 737; 672 |

The target of twice the usual p99 is missed, for four reasons.

1. Every verdict after the eighth waited 1 s for a confirmation. That delay now grows with the cluster, and is 1 s from 4,000 peers.
2. Witnesses are dead too, and a round waited 700 ms for them. A round that has evidence now waits 200 ms.
3. With 3/2, 22% of the shards lose two replicas (calculated), and stall until one is back. Serving from one would break a promise.
4. Detection takes 0.5 s. With 5/4, 54% of the shards lose their primary or two backups (calculated), so 3% of a 10 s run's sends
   wait for it. That alone puts p99 above 300 ms.

## The handover after SIGTERM

A shard refuses calls from the resignation until two controller entries and the new epoch's first entry have committed, which is
about 20 sequential hops. Two things lengthened that.

- The busiest primary is often the controllers' leader, and the change of leader and the removal of its vote came first. The
  shards now go first.
- Wake-up moderation pauses each hop while the machine is short of CPU. This is not changed.

| Longest stall, ms: 8 nodes, 5,000 sends/s, `--terminate primary` | With moderation | Without |
|---|---|---|
| Before | 142; 142; 157; 145 | 98; 133; 107; 76 |
| Shards first | 171; 134; 114; 129 | 85; 90; 66; 76 |

The same runs stalled for 26 to 55 ms without any signal, and once for 197 ms, so this machine could not show whether the
target of 50 ms is met.

## Distance is not overload

A witness reported its round trip as a delay, so 160 ms of distance deferred every verdict. Now only the excess over the usual round trip counts, and a witness
sends its three pings without waiting for each. Simulated: the slowest delivery after a primary's SIGKILL among 12 peers, three seeds, in seconds.

| Round trip, ms | Before | After | Before, if it also led the controllers | After |
|--:|---|---|---|---|
| 0 | 0.40 | 0.35 | 0.50 | 0.45 |
| 80 | 1.8 | 1.5 | 2.4 | 1.6 |
| 160 | 4.7 to 6.7 | 2.5 to 2.6 | 7.1 | under 3.1 (one seed) |

That is 0.35 s plus about 14 round trips, and the target was 0.5 s plus 8. Of those, 8 follow the verdict, and 4 are the caller's first timeout.

- Excess alone marked down a peer that was steadily 250 ms slow and then fell 1.5 s behind. The reporter now says how much slower than its site the suspect has been.
- The largest delay among the witnesses let one slow witness defer a verdict. It is now the smallest.
- At a distance, a relayed copy of a handshake arrived after the direct one and moved the link onto a detour, whose round trips then counted as excess.
