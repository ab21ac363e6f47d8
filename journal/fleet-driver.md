# A driver for a run that cannot be repeated

## Problem

500 machines can be paid for once, for about 14 minutes. Read against that, the driver would have lost the run in these ways:

- Every barrier was an all-to-all exchange in which each machine formed its own list of live machines. One slow machine held all others for the
  set-up timeout, and two different lists made the audit impossible.
- Nothing was written before the last phase, and the only audit came after the ramp that is meant to overload the cluster.
- Every machine polled the controllers until the cluster had settled, and each answer scans all peers.
- A machine started its nodes in a sliding window, so one node in an admission backoff stopped all behind it.
- A machine that was lost before it had created its groups would have failed 0.2% of all sends, against a target of 0.1%.

## Decisions

The rejected options were weighed on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Who ends a barrier | One coordinator, once most machines have voted and no vote has come for a timeout. The next machine replaces it | A fixed schedule, which must allow for the slowest case and so idles in every other |
| A straggler | It finds the decisions in its inbox, catches up during the warm-up, and is awaited again. Its skipped sends are reported | Dropping it, which removes 300 peers and their replicas just before the measurement |
| Its peers in the groups | Identity keys are created and announced before the nodes start. The timed cold start lacks that step | An exchange after the start, which has to wait for the last node of 150,000 |
| Verdicts that survive a collapse | The load pauses for an audit after the half load, the full load and the loss of machines. Every file holds the sum of all shares | An audit under load. It moves about 10 MB per machine (extrapolated), which would reach the p99 |
| Creating groups during the cold start | No. It would change what the cold start measures, and would name members that the directory lacks | |
| The floor's common start time | The drivers agree on it and run the floor as a command | Rounding the wall clock, which idles and fails when commands arrive 30 s apart |

## Checks

Five drivers on loopback ran the whole script. One was paused from before its nodes' start until the load had begun, and the coordinator was
killed under load. All three audits passed, and the paused machine took part in each.

The following are measured, once each, on 20 machines of 2 cores unless they say otherwise.

| Check | Result |
|---|---|
| One machine killed during the cold start | The others created its groups, no send failed, and all audits passed. It cost 30 s, of which 20 were a wait for its peers that is now gone |
| 500 drivers, 25 on each machine | Barriers took under a second, and an audit 7.4 and 7.8 s. With one driver a machine, 0.6 to 2 s |
| Finding one machine's memberships among 3 million groups, on one core | 1.8 s. It now runs while the links open |
| The largest share of the full fleet's audit, synthetic, on one core | 22 MB of records and 0.2 s |
| One machine's files after 11 phases | At most 45 kB |

With the reference limit of 500 sends/s per group, the full fleet's machines send between 700 and 1,470 a second (calculated from the workload). The floor's
traffic is uniform.

## The applications' CPU time

On the slice at full load, with cold keys and no link-time optimization, the driver took 29 µs per delivery. A third of its profile was in context switches,
because it has precedence and so preempts a node for 0.6 of the deliveries. No function in user space had more than 2.2%.

| Applications | µs per delivery: driver | Nodes | Switches per delivery | p50, ms | p99, ms |
|---|--:|--:|--:|--:|--:|
| Woken by each event, with a thread that paces the sends | 29; 28 | 141; 139 | 0.57; 0.53 | 143; 176 | 557; 1,180 |
| **Polling each millisecond, and pacing on the same thread** | 25; 25 | 139; 138 | 0.18; 0.19 | 113; 106 | 737; 377 |
| Polling each 2 ms | 24 | 140 | 0.14 | 125 | 1,114 |
| The floor's application, woken by each event, with its start | 27 | | | | |

Two guesses were wrong. Removing two thirds of the switches gained a seventh, not a quarter. And the driver was thought to be far above the floor's application,
which checks and acknowledges nothing, but spends 85% of its time in the kernel. So the client's receive path was left alone.

Reading 150 nodes' counters and `/proc` files at the end of a phase took about 6% of that second's CPU time, and showed in the slowest deliveries. The
script spreads it over 3 s.

## One machine's load over loopback

The target for a real network is a p99 of 20 ms. Each run below used 20 machines of 2 cores separately, each right after the floor. The figures are the median
machine's, with the range. Each had at least 99.99% of its sends acknowledged, and every check passed.

```sh
load=rate=500,max-group-rate=10
listcast bench --nodes 150 --groups 3000 --shards 1 --sampling-window 3s --phase duration=15s,$load --phase duration=20s,$load,churn=2%
```

| Build and shards | p50, ms | p99, ms | The floor's p99, with 2 shards | µs per delivery: nodes; driver; floor |
|---|--:|---|--:|---|
| 28b51d5 with link-time optimization, 1 shard | 2.4 | 20.5 (12 to 60) | 10.0 | 141; 27; 97 |
| | 2.3 | 19.5 (9 to 56) | 8.9 | 140; 28; 100 |
| | 2.9 | 24.3 (10 to 74) | 9.7 | 137; 28; 102 |
| The same, 2 shards | 5.0 | 29.2 (12 to 66) | 10.6 | 149; 29; 105 |
| An earlier commit without that optimization or the sampling window, 8 shards | 4.1 | 54.8 (15 to 131) | 11.8 | 192; 30; 101 |

The default of 8 shards puts a whole slice's replicas on one machine, where no batch forms: 4 fsyncs per send, against 0.4 on the slice. A machine's share of the
slice is under one shard.
