# Fewer fsyncs per send

## Problem

Each send was synced on five replicas, although a commit needs four. A backup's sync costs two datagrams, three wake-ups of
event loops and three disk requests. The method and the cluster sizes are in [sparse-send-costs.md](sparse-send-costs.md).

## The spare replica

The primary sends entries at once to its W − 1 fastest backups. The others receive them every 250 ms or 16 KiB, and at once when
any replica, the primary included, takes longer than usual. During a reconfiguration or a handover nobody is spare. The commit
rule and recovery are unchanged.

Small clusters, three runs:

| Variant | Node CPU per send, µs | Fsyncs | Datagrams | p50, ms | p99, ms |
|---|---|---|---|---|---|
| All five at once | 3,042; 3,619; 3,614 | 4.3; 3.3; 4.5 | 21.4; 19.6; 21.6 | 16; 46; 20 | 82; 121; 74 |
| **A spare** | 2,626; 3,441; 3,330 | 3.4; 2.9; 3.6 | 19.7; 18.8; 20.2 | 23; 45; 21 | 123; 139; 70 |

The price is latency on a saturated machine, where a commit now waits for the slowest of three backups, or for the fallback. And
a saved entry is on four disks instead of five for up to 250 ms. If the spare is appointed after a failure, it may have to resign
in favour of a longer log. In simulation, the loss of any backup stalls no send for 50 ms.

The existing estimate of a backup's latency was the time since its previous ack, which under pipelining is the interval between
sends. It would have made a distant backup look faster than an idle spare nearby. One append at a time is now timed.

## Batches

A batch of fewer than 8 entries waits for the previous commit, for at most 4 ms. While the machine is short of CPU, such batches
are also up to 8 ms apart. That interval follows the run-queue delay, because a fixed one would limit a sequential sender on an
idle machine to 125 sends/s.

| Sends/s per shard | Variant | Node CPU per send, µs | Fsyncs | p50, ms |
|---|---|---|---|---|
| 110 | No waiting | 2,641; 2,895; 2,675 | 3.3; 2.9; 3.5 | 27; 41; 24 |
| 110 | Waiting for the commit | 2,659; 2,898; 2,724 | 3.4; 3.0; 3.5 | 28; 40; 26 |
| 110 | And the interval | 2,600; 2,893; 2,708 | 3.2; 2.8; 3.3 | 31; 43; 28 |
| 210 | No waiting | 2,576 | 2.6 | 24 |
| 210 | Both | 2,386 | 1.7 | 28 |

The guess was that waiting pays at the fleet's 105 sends/s per shard. It gains nothing there, since the next send is 9 ms away.
So the fleet now has one shard per 64 storage peers instead of per 32. Medium clusters at 210 sends/s:

| Variant | Node CPU per send, µs | Fsyncs | Datagrams | p50, ms |
|---|---|---|---|---|
| Two shards, no waiting | 2,693; 3,173; 2,976 | 3.3; 3.0; 3.0 | 19.4; 18.9; 18.8 | 14; 32; 29 |
| **One shard, both kinds of waiting** | 2,242; 2,622; 2,511 | 1.8; 1.6; 1.7 | 16.8; 16.6; 16.5 | 20; 37; 35 |

Both clusters share the machine, so the latencies show the waiting without the shorter run queues that the saved CPU buys.

One shard for 150 nodes, with a 6 ms interval, reached 1.1 fsyncs per send in one run. At one per 128 peers a primary would
have about 25,000 members, though, and its cache holds 14,336 pair keys. The initial 8 shards stay: dense clusters were tuned
with them.
