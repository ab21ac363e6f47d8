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
