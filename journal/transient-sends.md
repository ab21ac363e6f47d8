# Sends that need no disk

## The problem

Ticks and typing notices paid for a quorum's fsync: 10,000 typing events wrote 92 to 215 MB. They need no storage, but must keep the exact membership of saved sends,
and must never be repeated or reordered. The target was no disk write, and 1.5 times the latency and CPU time of core NATS.

## Options

| Option | Hops between nodes | Why not |
|---|--:|---|
| An unlogged call, which the primary multicasts | 4 | A repeated call at a new primary may be multicast twice, so outcomes become unknown and order needs state that a failover loses. The calls' chain of predecessors and their credit would also couple it to saved sends |
| **The sender asks for the members, and multicasts** | 5 | Chosen |
| The same, with a barrier entry as the confirmation | 5 | Each barrier is an fsync on a quorum |
| The sender caches the members under a lease | 1 | A leave must revoke the leases or wait them out, so one partitioned sender delays every membership change of its groups. A new primary must wait out its predecessor's leases. Safety would depend on clocks, which it does nowhere else |
| The receiver filters by its own membership | 1 | A removed peer that is partitioned from the primary does not know of its removal |

Only the chosen one was built. The hop counts are from the designs.

## The design

- The query is a read, so it is repeated freely, and the payload leaves the sender once. The node's answer is therefore never unknown.
- The primary confirms its epoch like Raft's ReadIndex: a write quorum answers a numbered check from memory. One check serves all queries that preceded it.
- The answer also waits for the commit of the last entry that can change a membership, but not for that of messages.
- A receiver keeps the highest incarnation and number per sender and group. Per sender alone, the different paths of two groups would cause losses in a healthy network.
  Beyond 65,536 pairs it folds them into one floor per sender, which can only drop messages that are in flight.
- The multicast's header names the unreliable lane. Each hop drops such a frame at a link with a backlog, and otherwise gives it the lane of a saved message, which has congestion control.
- A `transient` event costs no credit. The API tells clients to ignore unknown types, so an existing subscriber would never return that credit, and would stall. The libraries bound their own buffers instead.
- Devices are left out. Each delivery to a device takes a place in its window and needs an ack, so they would need a second path, a confirmed fence and a filter that spans edges.

## Figures

All are measured over loopback, on 32 cores that other work kept at a load average of 29 to 52. That noise exceeds most differences below. Runs alternated, and every delivery was checked.

**Disk.** Five storage nodes and three members, 10,000 sends of 6 bytes with 8 in flight, and the sum of the nodes' `write_bytes`:

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| 4 s without sends | 0 | 20 KB | 20 KB |
| Transient | 0 | 20 KB | 20 KB |
| Saved | 26 MB | 26 MB | 26 MB |

**Core NATS** 2.9.10 from Debian, on three servers. CPU time is that of the nodes or servers.

    listcast bench --nodes 5 --groups 2000 --rate 1000,20000 --duration 5s --warm-up 1s --payload-bytes 64 --transient

| | Sends/s | p50, ms | p99, ms | CPU per send, µs |
|---|--:|--:|--:|--:|
| Five replicas | 1,000 | 0.83, 1.22, 0.99 | 6.1, 10.8, 1.9 | 780, 746, 982 |
| Three replicas | 1,000 | 0.97, 1.15, 0.99 | 6.3, 8.5, 2.2 | 684, 694, 824 |
| Core NATS | 1,000 | 0.70, 0.70, 0.61 | 5.4, 1.3, 5.3 | 912, 1,012, 728 |
| Five replicas | 20,000 | 2.56, 4.22, 0.61 | 11.8, 16.9, 2.9 | 102, 85, 188 |
| Three replicas | 20,000 | 2.62, 1.82, 0.70 | 12.5, 10.2, 6.5 | 82, 125, 146 |
| Core NATS | 20,000 | 1.25, 0.47, 0.96 | 11.3, 4.6, 9.7 | 123, 209, 127 |

CPU time is 0.4 to 1.5 times that of NATS. The latency target is missed: with five replicas, the p50 is 1.2 to 1.7 times NATS's at the low rate, and 0.6 to 9 times at the high one.
On a real network, five hops against one make that worse, and across sites the check costs the round trip of a commit. Only leases would close that gap.

**The spares' checks.** The first version asked every backup. Asking the fastest write quorum, and the others after 5 ms, lowered the datagrams per send at 1,000 sends/s
from 12.9, 10.3 and 12.7 to 10.8, 9.8 and 10.6. Its effect on CPU time was within the noise.
