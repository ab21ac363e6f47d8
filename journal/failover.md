# Failover, slow hosts and mass failures

"The slice" is 20 machines of 2 cores with 3,000 nodes at 5,000 sends/s. Its builds had no link-time optimization unless stated, and each figure is one run.

## A killed primary

The target is a stall of 0.5 s plus 8 round trips. It took 0.35 s plus 14: five until a sender suspected the primary, two for the witnesses, and seven after the verdict.

| Option | Round trips saved (calculated) | Outcome |
|---|--:|---|
| A shorter reply timeout | 2 | Not built. It repeats calls that are only queued |
| Appoint at the first suspicion | 2 | Not built. Every stall of a busy host would move its primary |
| Activate before the epoch's first entry is durable | 1 | Not built. The next recovery would take a lagging member for a rolled-back one |
| **One backup watches heartbeats while the shard is busy** | 4.5 | Chosen. 13 datagrams a second, and none below 13 entries a second |
| **The directory names the successor at its appointment** | 1 | Chosen, if enough members are live. Otherwise calls would end as unknown instead of refused |
| **The successor replicates calls during its activation** | 1.5 | Chosen. Nothing commits before the activation, as before |

The longest delay that the kill adds to a send, in ms (simulated, 200 sends/s, three to six seeds, without port checks):

| Round trip, ms | Target | Now | If the primary also led the controllers |
|--:|--:|---|---|
| 0 | 500 | 285 to 343 | 425 to 468 |
| 30 | 740 | 472 to 532 | 731 to 770 |
| 80 | 1,140 | 803 to 881 | 1,180 to 1,338 |
| 160 | 1,780 | 1,308 to 1,453 | 1,974 to 2,636 |

The last column misses the target at a distance. From 128 storage peers on, controllers hold no shard. A shard without heartbeats still waits for its senders' timeouts.

On the slice, recovery took 70 to 190 ms, and then the successor was overloaded. It sent a status to every member that had not been logged as caught up,
which is nearly all of them, each with a key agreement. Members now repeat their recent reports instead, and the successor waits one report timeout. An appointee
also holds calls, instead of redirecting them to itself. The shares of these changes were not separated.

| Slice (measured) | Longest stall of each kill, s | Refused sends |
|---|---|---|
| Before, with link-time optimization | 2.38; 0.44 | 90; 0 |
| With repeated reports | 2.68; 0.78; 0.52 | 124; 0; 0 |
| Also with held calls, and 20 shards | 0.61; 0.61; 0.53 | 0 |
| The same over three sites | 0.97; 0.75 | 0 |

The first 0.61 s is the slowest delivery of that second, because the phase began with the backlog of a full load.

The benchmark finds the primary by asking all 3,000 nodes at the moment of the kill, which loads every machine. In the stall of 2.68 s, the appointee did not act for 0.5 s.

## Slow hosts

Only a primary's link or CPU, and a disk that stalled for 1.5 s, were detected. Now each primary also compares the durable latencies of its replicas, its own disk included.
An outlier's whole host loses its roles, where substitutes exist.

The [cooldowns](replication.md#cooldowns) had shown no gain. With them, a slice still moved a primary for slowness at the start of the load, and moved it back 30 s later.
They are replaced by one rule: a host is slow only if at most 1% of the other hosts were recently half as slow. In a run of 75 s at full load, no peer was falsely
marked down, and no host lost its roles. The creation of 60,000 groups still costs one or two hosts their roles for 30 s.

The target is that the roles move within 5 s, and that the other machines stay within 1.25 times their latency. Measured on 19 machines with the profile-guided build:

| One machine | The controllers act after | Its shard is slow for | p99 of the others' acknowledgments, ms: before; afterwards | Failed sends |
|---|--:|--:|---|--:|
| Disk at 20 operations a second | 2.2 s | 0.3 s | 56; 52 (all machines) | 0 |
| 400 ms of delay | 2 s | 6 to 7 s | 49; 68, from 11 s on | 29 |
| 24 busy loops for 15 s | 2.5 s | about 7 s | 63; 1,245, from 6 to 14 s | 212 |

**The link and the CPU miss it.** The probable cause is that a handover needs the slow primary's cooperation. Appointing the successor directly, as after a failure, was not tried.
Deliveries to the others had a p99 of 836 ms with the slow link, because they include that machine's own sends. A second host that is slow within 45 s of the first keeps its roles
unless it is twice as slow, or the cluster has 100 hosts.

A primary that resigned for a stalled disk bypassed the outlier rule at first. With 1,300 shards and every message retained, the slice's disks were overloaded, and that became a loop:
88 penalties, each for a host with about 325 replicas, and 16,700 snapshots in 65 s (measured). Resignations now count as reports of 1.5 s. That has a test, but the run was not repeated,
and its 169 verdicts and 8 lost leaders may be a second loop. The moves off a slow host are still outside the limit on moves in flight.

## Verdicts

Only a primary's verdict is urgent. Any other now needs a closed port or a second round after 0.5 s, which replaces the detection of mass failures. A test in which two
peers fall 1.5 s behind forced this: once they held no primary, no reporter knew that they had been slow. Three guesses did not fix that test, and stay because they add
evidence: slowness reports defer verdicts, an inferred suspicion inherits the grace period, and ring watchers report how late their peers were.

A host that fails as a whole has the lowest load once its replicas are marked down, so every substitute went there. A host that answers no port check now receives none for 10 s.

## Placement

A primary counts as three replicas of its host, and is never moved to balance replicas or for a voter, because each move stalls its senders. With one primary per host,
a failover still causes one planned handover to the vacated host.

When 500 hosts grow together to 10,000 peers and 500 shards, every host ends with one primary, and 488 have four backups (simulated, with model peers).
That harness scans all peers per request, and did not finish with 150,000.

## 30% of the peers

The target is full load within 3 s, and all members caught up 5 s after the end. Measured on the slice, with 10 s between the kill and the restart:

| Build | Failed sends | Failures end, after the kill | Catch-up after a member's return: p50, p99, s | Note |
|---|--:|---|---|---|
| Before | 43,212 | after the restart | 2.3, 12 to 15 | The controllers lost their majority, so this is no fair baseline |
| With repeated reports | 2,924 | 6 s | 1.5, 12 | |
| Also 20 shards, and the first two changes below | 5,086 | after the restart | 0.9, 12 | Two shards had no recovery quorum. The others were back within 3 s |
| All changes, profile-guided, 19 machines | 387 | 2 s | 0.6, 6.7 | The leader died too. Full load after 2 s |

- Balancing started 14 copies at the moment at which six machines returned. Voluntary moves now wait while many peers leave or return. Its gain was not measured by itself.
- A member's fetches stayed in their backoff of up to 6 s, although the primary had answered meanwhile.
- An overloaded primary defers its reminders for up to 11 s, which was the p99 of every run. Peers that have recently arrived are exempt. An exemption of 3 s changed nothing.

**The catch-up misses the target.** Starting 900 processes saturates the machines for about 6 s, during which 329 sends were refused, and the last delivery came 15 s after the first start.

With 6 of 20 machines cut off, on the second build, the rest carried their full load after 2 to 3 s. That partition lasted 54 s, and its catch-up took about 14 s. It was not repeated.
