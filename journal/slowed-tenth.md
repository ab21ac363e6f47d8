# A tenth of the fleet with slowed machines

## Question

Slow machines decided [the full run](full-load-fleet.md). The handover of slow primaries and the rerouting around saturated relays had been tried only in the simulator and with nine processes.
Do they keep 99.99% of the sends and the large groups' tail when 5% of the machines lose 30% of their CPU time? One machine cannot answer that, and 20 have only one slowed machine.

## Method

`bench/fleet.sh` with shorter phases, on machines of 4 cores with 300 nodes each, without link-time optimization. On every twentieth machine, a busy loop takes 6 of every 20 ms of each core, also during the floor's run.
The hypervisor took up to half of some other machines, and for seconds nearly all of one. **Every figure is measured in one run, and each set of machines differs.** Every delivery of every run was right.

## The first run

Commit ef3b2350 on 50 machines, with the directory padded to 150,000 entries. The floor's p99 at full load was 497 ms.

| Phase at 50,000 sends/s | Acknowledged, % | p50; p99, ms | Last of 4,000 members, p99, s |
|---|--:|---|--:|
| No churn, 15 s | 99.996 | 59; 467 | 0.9 |
| Churn and a join burst, 40 s | 99.971 | 61; 573 | 6.9 |
| Churn, 15 s more | 99.685 | 62; 590 | 1.5 |

It missed 99.99%, although no machine was lost. Two further runs on 20 machines logged each refusal and each call over 600 ms. They showed three causes.

1. **Balancing gave a slow host its roles back** when its penalty of 30 s ended, because it then had the least load. One such return cost a shard 4.5 s and 659 refusals.
   Meanwhile the host received more backups, for the same reason. A new leader knew no penalty at all, and moved five to nine primaries within seconds.
2. **A sender took a slow second for its own overload.** A busy group's sender offers 50 kB/s. Its backlog grew by half, and it refused its waiting sends just after the new primary had begun to answer.
3. **A primary took a stall for an overload.** The calls behind a stall of a second commit late for long enough to look like a standing queue. The primary then paused its senders for a second, which refuses.

## Changes

| Change | Its own gain |
|---|---|
| The controllers replicate a list of recently slow hosts, under a quarter of all. For ten minutes, balancing skips them, and repairs choose them last | In the controllers' model, the host stays without a role across a change of the leader |
| A backlog under 256 KiB is an overload only after a wait of 2 s | In the senders' model, a primary with a tenth of its rate for 1.8 s refuses nothing. It did before |
| For the first 1.5 s of an overload, the primary's pauses stay below those that refuse | The next table |

Sends refused after a pause of 1 s at 1,000 sends/s, in the senders' model:

| Rule | 30 senders; capacity 1,500/s | 300 senders; 1,500/s | 300 senders; 2,000/s | Longest wait at the onset of twice the capacity, 1,000 senders, s |
|---|--:|--:|--:|--:|
| Before | 371 | 1,516 | 812 | 3.3 |
| The stall's time is taken out of the calls' latencies | 220 | 1,738 | 510 | Not run; it refused sends to a shard 250 ms away |
| A sender counts only its wait since the first pause | 371 | 1,516 | 812 | Not run |
| Pauses that grow with the overload's age, the best of three slopes | 350 | 772 | 206 | 3.4 |
| Short pauses for 1 s | 0 | 1,322 | 131 | 3.3 |
| **Short pauses for 1.5 s** | 0 | 968 | 0 | 4.1 |
| Short pauses for 2 s | 0 | 298 | 0 | 4.6 |

The price is that a real overload by many small senders is refused 1.5 s later.

On 20 machines at 20,000 sends/s with churn for 60 s, with every message retained. The two columns are different machines.

| Backlog | Figure | With the first two changes, but no replicated list | With all |
|---|---|--:|--:|
| | The floor's p99, ms | 92 | 60 |
| None at the start | Acknowledged, % | 99.994 | 99.9998 |
| | p99, ms | 418 | 262 |
| | CPU of the nodes per delivery, µs | 117 | 128 |
| 4 GB in sealed segments | Acknowledged, % | 99.865 | 99.998 |
| | p99, ms | 1,081 | 344 |
| | CPU of the nodes per delivery, µs | 126 | 138 |

In the last run, the 15 s before that phase acknowledged only 99.85%: one busy shard was slow under two primaries in turn. The p99 is over four times the floor's, against a target of 1.5.

The tenth again, on 50 other machines, with a0eed3e0 and the [random placement](slice-operations.md#a-rolling-restart). The floor's p99 at full load was 517 ms.

| Phase at 50,000 sends/s | Acknowledged, % | p50; p99, ms | Last of 4,000 members, p99, s |
|---|--:|---|--:|
| No churn, 15 s | 100 | 41; 311 | 1.0 |
| Churn and a join burst, 40 s | 99.972 | 46; 1,475 | 7.6 |
| Churn, 15 s more | 100 | 44; 287 | 1.0 |

**The tenth still misses 99.99% and the p99's target in its main phase.** The hypervisor took 69% of one machine then. That run did not log its refusals, so their cause is not shown.
The nodes took 113 µs per delivery and the floor 63, against 120 and 70 in the first run. Offered twice the load, the tenth acknowledged 89,000 sends/s, against 80,000.

## A wrong guess: primaries need a higher priority

A primary takes up to 0.2 cores, and competes with 299 processes. So a script gave the busiest processes ten `nice` levels more, in turns of 16 s within one run.

| Raised | p50, ms | p99, ms, in the order of the turns | CPU per delivery, µs |
|---|---|---|---|
| None | 32 to 44 | 672; 393; 109; 127; 104 | 112 to 118 |
| Primaries | 33 to 38 | 442; 344; 115; 168; 117 | 119 to 122 |
| All replicas | 30 to 35 | 344; 156; 135; 213; 117 | 117 to 120 |

That is no gain, for 5% more CPU time. The table also shows that the tail falls for two minutes, while keys are agreed and primaries leave the slow hosts. A shorter warm-up overstates it.

## What remains

- A host that loses most of its CPU time delays its own members and refuses its own senders' backlog. The floor's members wait there too.
- On busy machines nearly every primary is slower than its followers, so a slow one stands out only after seconds.
- The start took 87 s and 63 s. In the first run, the slowest machines took the last 45.
- One send ended as unknown with the code `invalid_request`. By reading, only a client's permanent failure gives a plain send that pair: its address then belongs to another peer or cluster.
  The benchmark replaces a departed node on the same port, so that is the expected outcome for a call that was still open. [Later runs](fleet-time.md#the-tenths-before-it) have logged that message.
