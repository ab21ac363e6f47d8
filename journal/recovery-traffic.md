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
| 0.5.0 | Over 39 | 4 | 2 of 3 |
| The design, without turns | 10.5, 13.1, 13.7, 35.4 | 1 in each | 2 of 6 |
| With a backoff of the client's `hello`, up to 2 s | 10.4, 11.3 | 1 in each | 1 of 3 |
| With one recipient from the first admission request on | 15.5 | 1 | 2 of 3 |
| With that, and idle groups verified up to 23 s later | 12.2, 17.2 | 1 in each | 1 of 3 |

The leader now lasts, and was elected after 2.6 to 5.3 s. **The target is missed.**

## What was not kept

- **One recipient from the first request on, and a delay for idle groups.** Both are within the spread of the design alone, and the delay needs four constants.
- **A backoff of `hello`.** It is a local request and no datagram, and a backoff delays each client after its node's admission. A node that holds the `hello` until then would need no polling.

## What is left

- In the run of 35 s, 10 to 60% of the sends succeeded for most of that time. It was not traced.
- The cold start settled after about 20 s, or needed 60 to over 150 s, in every build.
- No run had 2,400 nodes, a busy disk or a fleet.
