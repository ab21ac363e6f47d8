# Starting a fleet

All figures are simulated with `listcast-scale growth`, on 100 Mbit/s links.

## Problem

With 1,000 peers a cold start took 1.2 s. With 10,000 started in one second it collapsed: after 9 s only 4,993 were ready,
the leadership had changed three times, and the leader had dropped 210,000 datagrams. A restart of 1,000 peers took 8.8 s,
marked 400 healthy peers down and made 11,895 suspicion reports.

- A peer was admitted first and downloaded the directory afterwards. Meanwhile it was a relay and a replica that answered
  nothing, so it was reported and marked down.
- The sources that the leader named were mostly such peers too, so everybody fell back to the leader. Its uplink filled
  with snapshots, and its heartbeats waited behind them.
- Each joiner also fetched the delta with its own admission from the leader. That load grows with the square of the rate.

## Options

| option | outcome |
|---|---|
| A grace period for new peers in the detector | Not built. A silent peer would still be a relay for 1 s |
| A fixed admission rate | Not built. No constant suits both 2 cores for 150 nodes and a real fleet |
| The leader remembers who has a directory | Not built. It solves snapshots but not deltas, and is state per peer |
| **Download before admission, and referrals** | Chosen |

## Decision

- From 256 peers on, the leader answers a joiner without a directory with `FetchDirectory`. Growth now paces itself: a
  peer asks again only when it has caught up, and every listed peer can serve others.
- A server takes two downloads and 25,000 records a second. Beyond that it names two recent clients and a random peer, so
  the clients form a tree. The leader also limits its downloads to that rate.
- Eight chunks are requested ahead. A restarted peer of 150,000 on three sites is ready in 1.3 s.
- A batch of deltas leaves early at 512 changes, not 4,096, which bounds what a joiner must pull.
- An admitted peer that lacks its own admission asks the first neighbor that writes to it. With referrals but without this,
  5,000 peers needed over 3 s, because joiners waited for a multicast that they could not decrypt. With it, 1.5 s.
- A seed keeps 262,144 introduced links. The limit of 16,384 for 30 s allowed 546 admissions a second (by calculation).

Together: 10,000 peers started over 3 s are ready after 3.6 s under one leader, and the restart of 1,000 takes 4.7 s with
1,586 reports. The changes were not measured one by one, except as stated.

## What else broke

| symptom | cause | fix |
|---|---|---|
| Half of all CPU time in one `HashMap::insert` | Replica timers were keyed by a shard's first hash. Such keys differ only in their high bits, which the hash function does not spread | Key them by bytes |
| The first peers spent their time in `handle_directory_update` | A replica that had been released still followed the splits, so a founder ended with one empty replica per shard of the fleet | Empty replicas split only when a message needs it. One simulated second of growth at 150,000 went from 27 s to 7 s (measured, on a shared machine) |
| A site loss of 3,300 peers cost the leader 435,000 datagrams | It pinged and probed every suspect itself, with retransmissions, and chose new witnesses for each | With 128 investigations open it contacts no suspect and reuses 256 witnesses: 143,000 datagrams. The last peer is marked down after 6.3 s instead of 4.8 s, and the last shard serves after 6.4 s instead of 7.4 s |

**A site loss at 150,000 peers never ended.** The new leader dropped about 450,000 datagrams a second and marked nobody down
in the 11 s that the run was given. The cause was inferred, not traced: the survivors' suspicion reports were retransmitted
into its full link. Four changes went in together, beside a new per-peer report budget: above 4,096 peers the reports are
unreliable and more ordinary peers are asked for deltas before a controller, the interval between reports grows with the
fleet, and a busy leader draws 512 witnesses up front instead of learning them from answers. Recovery now takes 13.7 s with
265 drops a second. The failing run had 10,000 sends/s and the passing one 3,000, so the comparison is not exact.

**A wrong guess.** The slow founders were first blamed on splits outrunning moves, and splits now wait while a peer has 64
replicas more than the mean. That changed nothing in the run: the replicas were the empty ones. The limit stays as a bound.

## Shedding

At 10,000 starts a second, admission stalled at 55,000 peers: the waiting peers filled the leader's link, and Raft starved.
Each row adds to those above it. All peers start at once, on three sites, with the directory offered.

| change | outcome |
|---|---|
| None, 30,000 peers | Ready after 11.9 s; the leader drops 329,000 datagrams |
| Requests and redirects are unreliable, cause one hello each, and back off to between 2 and 10 s | 9.9 s; 225,000 drops |
| 150,000 peers; a token bucket of 4,000 new neighbors a second | 11,707 ready after 14 s, and stalled |
| A frame that waits for a handshake stays unreliable. It used to be retransmitted | 45,263 after 35 s, at 450 a second |
| A backoff of up to 30 s while other controllers name a silent leader | All ready after 121 s; no drop after 18 s |

The bucket protects the CPU, which the simulator does not model, so its benefit is inferred: 5,000 admissions a second took a
whole core. A "retry after" answer was not built, because the requests that need it are dropped before the leader sees them.

The cost: a node with no stored directory that has waited long for its seeds notices them up to 12.5 s late. And the leader idles
between the waves of retries, which a jitter wider than 25% would spread.

## Still slow

A restart of the whole fleet takes 15 s at 10,000 peers. The directory lists every old process as live, so most random
sources have nothing to give, and delta multicasts go to dead relays until the entries are replaced.

## The simulator's shortcut

Starting n peers moves n² records: 1.6 TB at 150,000. A fleet shares that among its hosts, and one machine cannot. So
`Peer::set_directory_offered` lets the set-up hand out each version by pointer. The first attempt treated each offer as a
snapshot, which makes every backup ask its primary whether it is still needed, after every event.

## On real machines

These figures are measured, on virtual machines with 4 cores and 600 nodes each unless they say otherwise.

**A start that starved itself.** Twelve machines with 2,400 nodes each had not finished after 8 minutes. Whenever a machine
fell behind, its inbound traffic tripled. By inspection, not by a trace: the history of 384 kB is only seconds of a burst, so a
late peer needed a whole snapshot, and both snapshots and missed batches came from random peers on other machines. Three
changes went in together, and the 2,400-node run was not repeated:

- The leader names two peers on the joiner's host. It finds them by scanning 4,096 directory entries. A table of each host's
  newest peers was written first and dropped, because it is state per peer where each peer has its own host.
- A missed batch is fetched on the host first, after a jittered wait of one to two batch intervals instead of 100 ms.
- The history keeps 30 s of deltas, up to 4 MiB.

`bench fleet` also starts four nodes at a time, so a slow machine paces itself. 42,000 nodes on 70 machines then settled in
96 s. A record costs a node about 4 µs, and the first touch of a page about 26 µs on these machines.

**One multicast woke a whole machine.** Under churn, each second's batch of deltas reached all 600 processes within a few
milliseconds, and sends waited behind them. The leader now releases its 31 branches over 250 ms, which delays a directory
change by 125 ms on average. Two clusters of 18 machines ran both versions, at 900 sends/s, with two churn phases of 20 s:

| p99, ms | No churn, unpaced / paced | Churn, unpaced | Churn, paced |
|---|---|---|---|
| First cluster | 28 / 22 | 109; 104 | 35; 37 |
| Second cluster, which was noisy without churn too | 104 / 86 | 176; 238 | 205; 176 |

Pacing a large group's copies inside a host was rejected on paper: it helps only above the reference density of 40 members
a machine, and delays every such delivery elsewhere.
