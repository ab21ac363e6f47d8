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
| 3 | As released: turns, even shares for calls and fetches, and [first fetches](bugs/bug-1020-silent-shards-delay-durable-acks.md) | 13.4, 17.4, and four of 22 or more | 3 of 9 |

The turns change nothing beyond the spread. Why these series were slower than the first is not known.
One leader lasted in 36 of the 37 restarts with the design, and was elected after 2.6 to 5.9 s. The first sends succeeded after 5 to 18 s. **The target is missed.**

## What was not kept

- **One recipient from the first request on, and a delay for idle groups.** Both are within the spread of the design alone, and the delay needs four constants.
- **A backoff of `hello`.** It is a local request and no datagram, and a backoff delays each client after its node's admission. A node that holds the `hello` until then would need no polling.

## What is left

- In the slow runs, only 15 to 60% of the sends succeed for 15 s or more, although the leader stays. That was not traced.
- The cold start settled after about 20 s, or needed 60 to over 150 s, in every build. Where that was printed, 1 to 32 shards were still moving, and all were available.
- No run had 2,400 nodes, a busy disk or a fleet.
