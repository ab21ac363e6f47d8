# Placement, rebalancing and marking peers down

All figures are simulated, with real controllers and model peers that copy no data and take no CPU time
(`cargo test -p listcast-controller -- --nocapture`). They show the controllers' share of a delay only.

## Problem

65,536 shards need five replicas each, on distinct hosts and over three sites, while peers come and go 50 times a second.
The leader must not scan the peers or the shards for each event.

## Options

| option | why not, or why |
|---|---|
| rendezvous or ring hashing | no state, but every arrival moves data, and full disks and site distances do not fit in |
| a periodic sweep over all shards | simple, but its cost follows the shards and it never rests under churn |
| **sticky targets, with peers indexed by load** | a failure touches only the shards that name the peer; a substitute is the first of an ordered set |

The first two were rejected on paper.

A layout has one cost: replicas beyond an even share of a site, then the round trip from the primary to its write quorum.
Its minimum is 2 + 2 + 1 with the second pair in the nearest site, so no rule names that pattern. Distances come from the
witness probes that failure detection already has. Every voluntary move lowers the imbalance of primaries, else a
layout's cost, else the imbalance of replicas, so rebalancing ends. At most 32 moves, plus one for every 16 storage peers,
are in flight.

| growth from 3 peers to | settled after | most replicas, primaries on a peer (means 2.5, 0.5) |
|---|---|---|
| 64, one site | 0.4 s | 3, 1 |
| 256, one site | 0.6 s | 3, 1 |
| 192, three sites | 2.9 s | 3, 1 |
| 150,000, three sites | 27 s | not counted |

The last run took 9,029 Raft entries for 670,602 requests, of which 120,295 found the queue full and were repeated.

## Marking peers down

A suspicion makes the leader ping the suspect and ask three witnesses on other hosts. Any success clears it, and two
hosts must agree. When more than 8 peers and 5% of the fleet fail in 10 s, a verdict needs a second round a second later.
That rule was [later replaced](failover.md#verdicts). A cap on the rate was rejected, because it would also delay the healing of a lost site.

The wrong guess was that ring neighbors notice every failure. Peers that start together get adjacent indexes, so a lost
site left a run of dead peers that was reported three at a time, each group with the second of damping: 16.1 s for 30 of
90 peers. Now a failure casts suspicion on the ring successor and, if that has failed too, on four more: 3.6 s, of which
the repaired election timer accounts for about 0.3 s. An isolated failure costs one more round of probes.

## Hosts and sites

**Problem.** On real machines the primaries stayed in the founder's site, and its machine stayed the busiest. The reference
fleet has 0.16 replicas per peer, and a peer with one replica was never a donor. So balanced peers said nothing about
hosts, and a primary's successor was always taken from its own site.

The imbalance is now the sum of load² / peers over peers, hosts and sites, kept apart for primaries and replicas.
`hosts_that_start_one_after_another_get_equal_shares` starts 24 hosts of 40 peers, site by site:

| 120 shards | Primaries by site | Primaries per host | Replicas per host |
|---|---|---|---|
| Before | 120, 0, 0 | 0 to 22 | 5 to 40 |
| After | 40, 40, 40 | 4 to 6 | 29 to 31, 24 to 26 and 19 to 21 by site |

The ratio of 6 : 5 : 4 between the sites' replicas follows from the layouts, and is not an imbalance that a move could remove.

| choice | reason |
|---|---|
| A move must gain half a step of its host's term | With exact minimization, each peer that leaves a host changes its weight and can justify a move. Rejected on paper |
| The site's term counts 16 times | Otherwise that threshold tolerates sites that differ by a third where each peer has its own host (calculated) |
| One combined load | Rejected on paper: the far site holds fewer replicas, so it would get the most primaries and the worst latency |
| One half of a split moves whole | One move instead of five. A shard with an extra replica is exempt. Not measured by itself |
| A controller counts as a replica and a primary, from 128 peers | The leader has one thread. In a cluster of eight it would have doubled the load of the one other peer |

**The cost.** With all primaries in the central site, the slowest path of a send would be 130 ms instead of 180 ms
(calculated). The loss of that site would then fail every shard at once.

**Hot shards never split.** The threshold was 16,000 calls a second, and a 100 Mbit/s uplink replicates about 8,000. No test
had tried it. While there are more than ten peers per shard it is now 2,000. Smaller clusters keep the old one, because there
a split only loses batching.
