# The traffic of a recovery

## Problem

After a restart of all nodes, a fleet of 15,000 served nothing for over a minute ([1001](bugs/bug-1001-collapse-after-restart-of-all-nodes.md)).
Each peer asked every primary about every group, and repeated its admission request to up to eight addresses. That saturated the hosts, the controllers
lost their leader, and without one the traffic went on. It grew with peers times shards.

## Design

While nothing serves, a peer sends a constant number of datagrams a second.

- One contact window per peer covers all primaries that are not known to serve. Silent primaries [take turns](bugs/bug-1019-silent-shards-starve-healthy-ones.md).
- Once a controller has answered, a repeated admission request has one recipient.
- The reachability check pings a constant number of peers.
- [Lateness ends no term](bugs/bug-1003-leader-loses-majority-under-load.md), and starts no recovery.
- After a recovery, the leader calls the roll, so that `status` counts no ended process.

## Measurements

All measured with `listcast bench`: 600 nodes on three cores, 20 per host, 50 shards, 12,000 groups, 100 sends/s and a tmpfs. All nodes are killed, and start at one
instant 2 s later. The figure is the time from that start to the end of the last second with fewer than 90 acknowledged sends. The target is 12 s in every run.
The builds had no LTO. Six clusters ran side by side on separate cores of an otherwise idle machine with 32. Every run is listed.

| Build | Seconds to 90% | Leaders | Cold starts that were too slow to measure |
|---|---|---|---|
| 0.5.0 | Never, in the 30 s of load | 4 | 2 of 3 |
| The design, without turns | 10.5, 13.1, 13.7, about 31 | 1 in each | 2 of 6 |
| With a backoff of the client's `hello`, up to 2 s | 10.4, 11.3 | 1 in each | 1 of 3 |
| With one recipient from the first admission request on | 15.5 | 1 | 2 of 3 |
| With that, and idle groups verified up to 23 s later | 12.2, 17.2 | 1 in each | 1 of 3 |

Two later series had the other fixes of this release too. They gave up on a cold start after 40 and 25 s, and the last series measured only the first 24 s.
Its drain of 2 s was too short for most audits to pass. All audits of the runs above, and of the second series, passed.

| Series | Build | Seconds to 90% | Cold starts that were too slow |
|---|---|---|---|
| 2 | With turns in one queue | 13.5, 17, 17, 20, 23, and three never, in 30 s. The host was busy in five of these | 1 of 9 |
| 2 | With that and the backoff of `hello` | About 17, about 24, and three never | 4 of 9 |
| 3 | Without turns | 9.4, 16.4, 20.4, and six of 22 or more | 0 of 9 |
| 3 | With turns, even shares for calls and fetches, and [first fetches](bugs/bug-1020-silent-shards-delay-durable-acks.md) | 13.4, 17.4, and four of 22 or more | 3 of 9 |

The turns change nothing beyond the spread. Why these series were slower than the first is not known.
One leader lasted in 36 of the 37 restarts with the design, and was elected after 2.6 to 5.9 s. The first sends succeeded after 5 to 18 s. That missed the target.

## The verification of idle groups

Logs, counters and a profile showed why half of the sends kept failing.

1. Each admitted peer verified its 200 groups at 50 primaries within a few round trips. That is 30,000 first contacts, each with two key agreements and a commit. The profile was flat: 35% in the kernel, and no function of the node above 4%.
2. The leader got only its share of the saturated cores. It shed load for 14 to 24 s, and so dropped the handshakes of the waiting peers.
3. The last peers were admitted after 20 to 31 s, and the last shards got their primaries after 20 s or more. Sends failed as `unavailable`, most of them with an unknown outcome.

The contact window does not prevent this, because each answer widens it, however late. So a contact that only verifies idle groups now waits for the latency times the peers per shard times a factor.
By Little's law, all peers together then have a constant number in flight. A cluster with more shards than peers is not paced.

These runs had a fixed address, no LTO, event counters, and five cores for the cold start. Six clusters ran side by side, with 25 s of load after the restart, so 22 means 22 or more.

| Series | Build | Seconds to 90% |
|---|---|---|
| 4 | Unchanged | 15.2, 21.7, 22.3 |
| 4 | Handshakes are not deferred while shedding | 19.4, 20.3, 22.2 |
| 4 | One recipient from the first admission request on, and 1 s between directory requests | 19.3, 20.5, 22.3 |
| 4 | No verification for 22 s | 7.3, 8.3, 10.4 |
| 4 | That, with the 1 s; and with the one recipient too | 7.3, 8.3, 10.3; 5.3, 8.2, 9.2 |
| 5, on a contended host, without a control | Factor 1; factor 3; factor 1 with the 1 s and one recipient | Nine from 13.7 to 22.1; six from 14.0 to 20.7; three from 16.4 to 21.6 |
| 6 | Unchanged | 21.4, 22.1, 22.1 |
| 6 | Factor 3 | 7.4, 8.1, 8.3, 8.4, 12.3, 12.3 |
| 6 | **Factor 8, as released** | 6.4, 8.1, 8.4, 9.3, 9.3, 9.3, 10.3, 11.3, 14.3 |

With the factor 8, at most 4 sends failed after the restart, against 287 to 648 unchanged. The run of 14.3 s had two leaders, and its audit did not pass within the drain of 5 s, like one unchanged run of that series.

## What was not kept

- **One recipient from the first request on.** It is within the spread of the design alone.
- **A backoff of `hello`.** It is a local request and no datagram, and a backoff delays each client after its node's admission. A node that holds the `hello` until then would need no polling.

## What is left

[A later entry](readmission.md) continues from this list.

- The target needs every run, and one of nine took 14.3 s. In that one, 90% of the nodes were admitted only after 16 s, and the last after 41 s. The driver sends nothing from a node that is not ready.
- The leader still sheds for 2 to 7 s, and accepts no handshake meanwhile. It receives 1,300 to 2,600 admission requests, 400 to 2,200 suspicions and 900 to 1,800 directory requests in 20 s.
- A peer sends about 15 admission requests and 10 directory requests by address, which cost about 34 key agreements of handshakes (one run).
- With a contended host, the factors 1 and 3 needed 14 to 22 s or more. The factor 8 has not run there.
- The cold start settled after about 20 s, or needed 60 to over 150 s, in every build. Where that was printed, 1 to 32 shards were still moving, and all were available.
- No run had 2,400 nodes, a busy disk or a fleet.
