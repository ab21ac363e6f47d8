# Pacing the admissions after a restart

## Problem

After a restart of all 150,000 nodes, the controllers needed 45 s to elect a leader, and it then admitted [700 peers a second](fleet-0.6.0.md#the-restart-of-all-nodes). A cold start has 2,300.
Each peer sent about ten requests in its first 30 s, each to several controllers. The replicas had precedence in the leader's queue, but not in its socket.

## Questions for a fleet

1. Does pacing slow the restart of 15,000 nodes, where the leader is not the limit?
2. Does the full fleet return within 90 s, and is every delivery then accounted for?

The simulator cannot set up 150,000 peers, and the flood that pacing removes grows with their number.

## Design

A restarted peer without a vote or a replica asks four random peers of its stored directory whether they are admitted. Its request then waits for a random part of 400 µs per listed peer, times the share that is not.
Each silence doubles the next wait. An answer of the leader, or one redirect, ends it. Such a peer reports no silent neighbor until the others have had their turn, because 150,000 peers could otherwise send 7,500 suspicions a second (calculated).
It applies from 4,096 peers on, with protocol version 6. A peer at a new address is not paced, because a forced recovery could not ping it.

| Rejected, on paper | Why |
|---|---|
| The controllers tell a peer when to return | The handshake for that answer is their load |
| A fixed delay in proportion to the directory | A peer that restarts alone would wait 30 s |
| A peer asks once a sampled peer is admitted | The rate then grows with the admitted share, to several times the leader's capacity |
| Peers go in the order of a rank, behind the admitted share | That follows the leader's real speed, but needs the share to 1%, and so a new count in every peer. It is the next thing to try |

## Simulated

`fleet recovery --fault-seconds 1 --start-seconds 2`, one seed each. The figure is the time until 80% of the peers are ready.

| Peers; `--core-divisor` | Before, s | Paced, s | With the doubling and the held suspicions, s |
|---|---|---|---|
| 5,000; 4 | 4 | Not run | 4 |
| 5,000; 12 | 20 | 16 | 18 |
| 15,000; 5 | 20 | Not run | 10 |
| 15,000; 8 | 40 | 24 | Not run |

The first guess was that a constant rate is enough. A leader that is four times slower than that rate is still overloaded, its Raft messages wait in its socket, and its commits then take 4 s. The doubling did not show a gain of its own.

## A tenth of the fleet

Three alternating runs on one set of 50 machines, both builds profile-guided. The earlier one is 3f8b5971, and the later one 3c66295e with the pacing of 221d8356 and e8178589, so it also has the other fixes between them. Every delivery was right, and none was missing.
The benchmark gave the new leader a niceness lower by 10.

| Acknowledged, % | Before | Paced |
|---|---|---|
| All restart: in the 20 s from their start | 40; 49; 48 | 59; 57; 68 |
| In the next 20 s | 82; 74; 86 | 72; 92; 76 |
| 30% restart: in the 10 s from their start | 98; 97; 88 | 62; 94; 94 |
| In the next 12 s | 99.4; 99.6; 95 | 72; 97; 99.2 |

In the first paced run, the controllers needed a recovery after the restart of 30%. So sends resume sooner after a restart of all, and end their failures no sooner. The later refusals come from the catch-up, with 3 to 5 key agreements per send.

## The full fleet

One run of the later build on 500 machines, with the set-up of [the earlier run](fleet-0.6.0.md), but without its burst and its surge. These machines were faster: the floor's p50 was 42 ms instead of 65.
In 25 s of 500,000 sends/s with churn, 99.970% were acknowledged, with a p50 of 48 ms and a p99 of 393 ms. The cold start took 84 s.

| After the restart of all | Before | Paced |
|---|---|---|
| The first leader | 45 s, after four recoveries | **11 s, after one** |
| Acknowledged in the first 90 s; in the next 30 or 40 s | 3%; 13% | **56%; 61%**, and then 48% |
| Half of the peers are admitted; 90% | 180; 240 s | **190; 260 s** |
| Nodes that were not ready after 300 s | 620 | 375 |
| Outstanding deliveries at the end | 4,646 | **None of 897 million**, after 457 s |

The driver sends only from ready nodes, so those shares come from the first quarter of the peers. They are not what all applications would see.
**The target of 90 s is still missed by a factor of three, and the benchmark's check fails** for the unready nodes. No delivery was wrong or lost. At the audit's timeout, 130 s after the load, 54 million were still outstanding.

## What stands in the way

- **The leader still admits about 650 peers a second**, also in the first 40 s. So the flood of requests was not what limited it, against the guess. What does was not traced.
- **The shards now serve, and their load saturates the hosts:** 85% busy. The leader changed after 48 s, and lost its majority after 104 s. Four recoveries then started within a second (1003).
- **The catch-up takes longer,** because more is saved while most members are absent: 270 million deliveries were outstanding at the end of the load.
