# Admission control

[Flow control](flow-control.md) has since replaced the window for pipelines, the rate of a shared shard and the rule for refusals.

## Problem

Past its capacity the cluster collapsed. The scheduler gives a primary no more CPU than any other node, so its socket
filled, it missed pings, it was marked down, and every group of every sender retried separately. A refusal must be true,
so only a call that never left its node can be refused. A failover, a distant shard and a pipelining client also cause
long waits, and must not be refused.

## Explicit credit

The designs further down inferred overload at the sender, from latency. They grew to a window with 11 constants, a second limit with 8,
and a primary that signalled overload by adding 400 ms of delay. They took distance for overload, and refused a node's other
groups during a flood on one. They are replaced by one rule (`crates/group/src/credit.rs`): **the primary measures the time that its
own calls wait for their commit, and puts one window into every reply.** A sender obeys it, shares it among its groups in turn, and refuses
only what has waited 500 ms for a shard that says that it is overloaded.

- The sample is the newest committed call, so the stall of a failover or of a backup's replacement lowers nothing.
- A pipeline gets 32 KiB to 1 MiB, whatever keeps the commit latency within twice its base. It is never refused for that.
- Only a standing queue of 250 ms takes the window lower. Under one call it becomes a pause, which is what slows senders with one call each.

Simulated, in `crates/member/src/calls/tests.rs`: a shard of 1,000 calls/s is offered twice that. A repeated call costs it as much as a new one. Each row adds to the
one before, and gives the sends saved of those submitted in 10 s, and the longest wait in ms.

| Step | 256 senders | 1,000 senders |
|---|---|---|
| The window follows the ratio of the latencies | 8,271; 5,654 | not run |
| At the onset it falls to the senders' mean use | 8,849; 2,953 | not run |
| No early repeats while replies report overload | 9,045; 2,452 | 5,299; 7,109 |
| A timeout repeats one call, then three, then seven | 9,099; 3,125 | not run |
| The window recovers at the pace of the target, not of the short latency | 9,832; 1,251 | 7,255; 4,303 |
| The pause grows with the queue; waiting calls are refused during it | 9,914; 1,037 | 6,547; 1,991 |
| **The gain falls with the loop's delay** | 10,007; 766 | 7,255; 2,300 |

The wrong guess was that the window alone decides. Most of the early loss was calls that were repeated while their replies were only queued.
With 1,000 senders of two calls a second each, the aim of 90% is missed: feedback takes a second, and the queue still oscillates. Three simulator failures
were refusals by an idle cluster, from a pause that had outlived a stall. So overload needs late commits over 125 ms, and a pause is at most
8 ms per sender in the queue.

### Shedding

Credit alone was not enough on the slice (3,000 nodes on 20 machines of 2 cores, 8 shards). A saturated machine gave its primary 0.11 cores. Its socket
overflowed and dropped the backups' acks, so it committed nothing and granted no credit. In 15 s, 27,000 repeated calls became 159,000 retransmissions.
Now a node whose socket has not been empty for 200 ms answers sends that are not pipelined with `Busy` and drops fetches, and one sender in 16 repeats
reliably. Measured, one run each; the two changes went in together.

| Sends acknowledged | Credit only (262dfad) | With shedding (c8df34d) |
|---|--:|--:|
| At 10,000 sends/s | 87.2% | 99.8% |
| At 16,000 sends/s | not run | 81.9%, or 12,300 a second |
| At 5,000 sends/s afterwards | 86.1%, with no recovery | 90.7% for 5 s, then 99.999% |

The pause after `Busy` was first 1 s in any large cluster. That is longer than a send may wait, so one short backlog made a busy group's senders refuse for
half a second. It now equals the backlog's duration, from 250 ms to 1 s. That change was not measured by itself.

### Reports between the calls

On a tenth of the fleet at full load, single shards refused 200 to 400 sends a second for up to 8 s under churn. One suspect was a new primary's key agreement with each
member that reports: at fleet size, 7,000 at once, or 250 ms of CPU (calculated). Relayed reports now wait in a queue, and each flush takes 64.

The slice cannot show that gain, because a shard has at most 3,000 members there. With six failovers each at 9,000 sends/s, neither version refused a send, and the longest
stalls were 0.57 to 0.98 s without the queue and 0.56 to 0.99 s with it. Letting a send wait 2 s for credit, instead of 500 ms, changed nothing either, and was not kept.

## Options without credit

Measured with 256 nodes on 16 cores, one run each. About 65,000 sends/s are the most that the cluster acknowledges.

| Design | Offered sends/s | Acknowledged | Call retries | Outcome |
|---|---|---|---|---|
| Refuse once later calls keep waiting longer, without a window | 90,000 | 48,000 | 1,700,000 in 5 s | 6,557 unknown, and no recovery within 4 s |
| A window per shard, and refusal once its queue keeps growing | 120,000 | 47,000 | 85,000 in 4 s | None unknown; a backlog of 4 s |
| A smaller window, and no splits for load | 120,000 | 57,000 | 11 | A backlog of 3 s |
| Also refusing the calls that already wait | 120,000 | 57,000 to 61,000 | 2,000 to 18,000 | A backlog of 3 s |
| **Also refusing a starved pipeline** | 120,000 | 56,000 to 66,000 | 18,000 (one run) | A backlog of 1 to 2 s |

Detection alone was the wrong guess. It needs most of a second to tell overload from a burst, and by then the damage is
done. The window acts at once and harms nobody, so the detection may be slow.

A window that shrank by one for each late reply fell to its minimum within one round trip, and a model of a shard 200 ms
away reached 75% of its capacity. The step is now proportional to the lateness.

The busiest group has few senders. Their API connections stop reading at 4,096 calls, so the node saw a queue of constant
length while the real one grew in the client. Such a queue is refused if its window stays tiny, which only other peers'
load causes.

## Calls that time out

[Black-box run 71508](blackbox-checks.md#sustained-overload) showed that the window can stop working. A waiting call was released
just before its deadline, timed out in flight, and so released the next one. Every call then reached the primary, and no reply
found its call. The first guess, that the starvation rule could not fire below 74 peers, was true but not the cause.

- A call is no longer released with less than half of its timeout left, unless that is four times the latest latency.
- A timeout counts as a late reply. At first a timeout shorter than the target latency was ignored, which let the same state
  return in two runs, after a restart of the whole cluster.
- The smallest window falls with the square of the lateness, beyond twice the target delay.
- A starved window refuses at any queue length. The sends that waited for seconds were not in the clients, as guessed earlier,
  but in queues of 100 to 170 calls behind a window of 2.
- The fetch timeout doubles up to 8 s, because each repetition queues up to 256 KiB at the primary.

## Peers that rarely call a shard

With 150 nodes per core, no window fills. A primary got 1.3% of a core, which is 650 datagrams a second, and its socket held
up to 23 s of input. Only a quarter of its datagrams carried a frame. The rest were mostly detour probes and retransmissions,
enough to keep it overloaded after the load had fallen.

The table has 300 nodes on two cores, one run each. The machine was shared, and its speed varied by a factor of two.

| Design | Unknown sends | Acknowledged 3 to 6 s after the overload |
|---|--:|--:|
| The changes above | 1,334 | 71% |
| Also a limit on all calls of a peer, while several shards take over 500 ms | 1,503 | 79% |
| Also the four changes below | 6 | 100% |
| Without refusing calls to a shard that is silent for 1 s during congestion | 98 | 99.7% |
| Without longer retransmission intervals | 60 | 100% |
| Without fewer detour probes | 0 | 100% |
| **Without a small socket buffer for a slow reader** | 3 | 100% |

No single one of the four is necessary. The small buffer was dropped: it loses unacknowledged deliveries too, and the run
without it had the highest goodput.

## Results without credit

Measured without link-time optimization, alternately, beside a load average of 100 to 450.

```sh
listcast bench --nodes 64 --groups 5000 --replicas 3 --write-quorum 2 --node-cpus 0-1 --driver-cpus 2-3 \
    --phase duration=2s,rate=2000 --phase duration=4s,rate=8000 --phase duration=8s,rate=16000 \
    --phase duration=1s,rate=2000 --phase duration=2s,rate=2000
```

| | Before | After |
|---|---|---|
| Acknowledged sends/s at 8,000 offered, which is past the capacity | 5,183; 5,666; 5,421 | 7,302; 4,439; 5,550 |
| At 16,000 offered | 6,227; 5,364; 5,929 | 8,080; 5,160; 4,859 |
| Longest wait of a send there, s | 6.8; 10.0; 7.9 | 4.4; 2.4; 3.3 |
| Acknowledged in the first second afterwards | 77%; 74%; 71% | 75%; 79%; 79% |
| In the two seconds after that | 97.6%; 90.9%; 92.7% | 91.9%; 99.95%; 100% |

```sh
listcast bench --nodes 300 --groups 6000 --nodes-per-host 30 --node-cpus 0-1 --driver-cpus 2-3 --drain-timeout 15s \
    $(printf -- '--phase duration=%s,max-group-rate=50 ' 3s,rate=500 4s,rate=1000 5s,rate=2000 10s,rate=4000 3s,rate=500 3s,rate=500)
```

| One run each | Before | After |
|---|---|---|
| Acknowledged sends/s at 1,000, 2,000 and 4,000 offered | 913; 990; 881 | 917; 1,148; 1,145 |
| Unknown sends | 27,542 | 0 |
| Acknowledged in the two phases afterwards | 20%; 40% | 90%; 100% |
| Deliveries still missing 15 s after the load | 11,673 | 0 |

## What remained

- Accepted sends still wait for seconds at a sudden step to twice the capacity, and refusals last about 1 s longer than the overload.
- The limit on all calls needs several late shards. One starved primary among thousands is bounded only by its redirects.
- An application on the nodes' cores gets no more CPU than one node. With 450 nodes on three cores, the benchmark's driver fell
  2.9 s behind its schedule at 1,500 sends/s, against 13 ms on cores of its own.

## A flood beside other groups

On a virtual machine of 4 cores, `bench/isolation.py` raised the other groups' p99 from 3.3 ms to 19 to 23 ms. Flooding a *second cluster* on that machine already gave 9.7 ms. So no order of service inside
the node can reach twice the base: the flood must leave the CPUs and the disk idle.

| Option | Verdict |
|---|---|
| A lower latency target for pipelines | [Tried](long-running-cluster.md#isolation): 1.7 to 6.8 times |
| A small window from the primary while it has other callers | A sender 80 ms away would get 170 sends/s (calculated). Not built |
| **A flag from the primary, and the window `rate × latency` at the sender** | Chosen. The rate is the same at any distance, and a lone pipeline keeps its speed |

The flag is set for 500 ms after two calls that share neither a group nor a session. Each value is one run's p99 on the flooded node, in ms.

| Rate, smallest window | No flood | 1 connection | 12 connections |
|---|--:|--:|--:|
| None | 3.3 | 23 | 23 |
| 2 MB/s, one call | 4.6 | 3.9 | 30 |
| 4 MB/s, 8 KiB | 3.1 | 6.0 | 24 |
| 8 MB/s, 16 KiB | 4.6 | 6.1 | 7.7 |
| 4 MB/s, 4 KiB, and the next paragraph's change | 5.0 | 8.3 | 7.9 |
| **8 MB/s, 4 KiB, the same** | 5.5; 2.7; 5.0; 1.7 | 5.9; 6.0; 7.3; 3.0 | 8.0; 6.7; 6.8; 2.5 |

With twelve connections, each waited over 100 ms behind the others, took the shard for stalled, and read four windows at once. A shard now counts as stalled only if it answers no connection.

No send of another group failed. Three of the four final runs are within twice the base, and **one has 2.2 and 2.5 times**; the base itself varied threefold between runs.
 The flood falls from 14,000 or more sends of 4 KB a second to about 2,000. The limit is per sender, so a flood from many nodes is bounded only by the credit.
