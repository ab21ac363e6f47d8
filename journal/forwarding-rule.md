# The next-hop rule

## Problem

On an overlay every hop is a whole transmission, and a 1,400-byte datagram holds about 80 peer IDs. The rule must be
cheap for the median group of 6 and for 4 KB to 40,000 members, with no per-group state on relays.

## Options

All figures in the tables are **simulated**, by `cargo run --release -p listcast-routing-study` at commit bfec22c (about 11 s): 150,000
peers in three sites (round trips of 30, 60 and 80 ms, 1 ms inside a site), one peer per host, 100 Mbit/s uplinks. The
`listcast` rows run the production `Forwarder`, `Directory` and wire format. The other rules are models written for
the study. Each send runs alone on an idle network with no loss and no CPU time, and the latency is the fan-out only,
without the quorum write before it.

The churn columns rerun the same sends with 0.05% of the peers crashed and not yet detected (2% a minute, half by
crash, 3 s to detection). Every list-based rule reroutes after 250 ms plus three round trips. A Scribe parent cannot,
because only the crashed peer knew its children.

### Reference workload

| rule | copies per receiver | bytes per receiver | cross-site copies per send | sender kB | max hops | p50 ms | p99 ms | max ms | churn: p99.9 ms | churn: missed % |
|---|---|---|---|---|---|---|---|---|---|---|
| listcast | 1.00 | 407 | 1.5 | 1.8 | 3 | 15.7 | 41.3 | 46.3 | 42.9 | 0.000 |
| sender unicast | 1.00 | 402 | 6.1 | 3.7 | 1 | 15.4 | 42.1 | 68.6 | 47.4 | 0.000 |
| 80-entry chunks | 1.00 | 418 | 6.1 | 0.5 | 2 | 31.8 | 80.8 | 95.3 | 85.9 | 0.000 |
| prefix routing | 3.92 | 1631 | 6.9 | 2.4 | 7 | 17.5 | 71.9 | 78.1 | 271.1 | 0.000 |
| Scribe trees | 4.14 | 1730 | 4.0 | 0.4 | 8 | 42.2 | 97.0 | 114.3 | inf | 0.205 |

### 200 members, 200 B

| rule | copies per receiver | bytes per receiver | cross-site copies per send | sender kB | max hops | p50 ms | p99 ms | max ms | churn: p99.9 ms | churn: missed % |
|---|---|---|---|---|---|---|---|---|---|---|
| listcast | 1.00 | 277 | 2.0 | 9.7 | 3 | 16.4 | 41.7 | 41.8 | 41.8 | 0.000 |
| sender unicast | 1.00 | 270 | 133.0 | 53.7 | 1 | 18.3 | 44.0 | 44.2 | 44.2 | 0.000 |
| 80-entry chunks | 1.00 | 287 | 132.7 | 4.1 | 2 | 40.9 | 81.6 | 81.9 | 81.9 | 0.000 |
| prefix routing | 3.19 | 916 | 149.3 | 9.6 | 7 | 17.9 | 72.2 | 73.5 | 269.9 | 0.000 |
| Scribe trees | 2.85 | 816 | 12.5 | 0.3 | 8 | 42.4 | 96.9 | 112.3 | inf | 0.410 |

### 40,000 members, 4 KB

| rule | copies per receiver | bytes per receiver | cross-site copies per send | sender kB | max hops | p50 ms | p99 ms | max ms | churn: p99.9 ms | churn: missed % |
|---|---|---|---|---|---|---|---|---|---|---|
| listcast | 1.00 | 4382 | 2.0 | 86.7 | 5 | 27.7 | 56.5 | 59.5 | 58.4 | 0.000 |
| sender unicast | 1.00 | 4376 | 26655.1 | 175035.6 | 1 | 7018.5 | 13879.5 | 14039.6 | 14006.6 | 0.000 |
| 80-entry chunks | 1.00 | 4393 | 26629.8 | 2863.0 | 2 | 167.0 | 304.1 | 335.9 | 327.0 | 0.000 |
| prefix routing | 1.42 | 6264 | 27577.6 | 901.8 | 7 | 74.3 | 141.1 | 172.0 | 166.3 | 0.000 |
| Scribe trees | 1.17 | 5137 | 15.0 | 4.8 | 6 | 53.3 | 121.7 | 134.0 | 130.1 | 0.066 |

### State and repair traffic per peer

| rule | per-peer state, kB | per-group entries | per-group state, kB | repair bytes/s |
|---|---|---|---|---|
| listcast; unicast and chunks need the same directory | 11075.5 | 0 | 0.0 | 3950 |
| prefix routing | 3.5 | 0 | 0.0 | 8 |
| Scribe trees | 3.5 | 1266 | 20.2 | 68 |

The last table is **extrapolated**: tree entries from 50,000 sampled groups to 3 million, and repair bytes from the
encoded size of a departure and an arrival (listcast) or from message counts (the others; Scribe's is a lower bound
without heartbeats). It leaves out failure detection, the datagram headers of deltas, and an arriving peer's download.

## Choice

Split by site, then host, then destination, with the destinations as relays. It has one copy per receiver like
unicast, and one per remote site.

It is not the best in every column:

- **The directory is the price.** It costs 11 MB and 4 kB/s a peer, against 24 kB and under 0.1 kB/s for Scribe. The
  guess that stateful trees would lose on state or repair traffic was wrong at 20 groups a peer. They lose on copies
  (4.1 times), p99 (2.3 times) and missed messages. At 33 deliveries a second per peer, the extra copies cost 44 kB/s a
  peer, 11 times the deltas. A mostly idle fleet would be cheaper with Scribe. Delta traffic per peer grows with the
  fleet, and the two would be equal at about 1.7 million peers (extrapolated).
- Sender unicast is 0.3 ms faster at the median of the reference workload, for 4 times the cross-site copies. So a
  small group still goes through one relay per remote site. Inside a site, a list within the fan-out limit is sent
  directly even to peers that share a host, which takes the fewest hops.

## Fan-out limit

Simulated with `--sweep-fan-out`:

| limit | reference: p50, p99 ms | 40,000 members: sender kB | hops | last delivery ms |
|---|---|---|---|---|
| 4 | 16.1, 41.6 | 52 | 8 | 55.2 |
| 8 | 15.7, 41.3 | 69 | 6 | 57.2 |
| 16 | 15.7, 41.3 | 104 | 5 | 62.3 |
| 32 | 15.7, 41.3 | 175 | 4 | 70.9 |
| 64 | 15.7, 41.3 | 315 | 4 | 89.8 |

The first guess was 18 for 4 KB bodies (113 kB, 64.0 ms). Serialization on the uplink costs more than a hop, so the
default is now `min(32, 48 KiB / body length)`, 12 at 4 KB (87 kB, 59.5 ms). It is not lower because the model has no
CPU time or scheduling delay per hop, and each hop is one more peer that can have crashed. With small bodies, 32 reaches
95% of the groups in one hop inside a site.

## Details

- **Header.** Golomb-Rice codes over dense indexes. Measured, with a 3-byte version and the length: 18 bytes for 6
  members and 15.8 kB for 40,000, against 96 bytes and 640 kB of peer IDs. A frame for one destination has no list and
  3 bytes of header. The first index is stored apart, because a branch usually starts at a high index and has small gaps.
- **Next hop.** Rendezvous hashing with a seed per forwarder that changes every 5 s. A fresh random hop per frame would
  spread load better, but would reorder a sender's messages and need a new key agreement on most edges. This is
  reasoning; the two were not compared under load.
- **Directory deltas** went to index ranges of one site, with a header of at most 10 bytes. Ranges ignore hosts, so they
  [now travel as a list](directory-at-scale.md).
- **CPU**, measured by `cargo run --release -p listcast-forward --example measure_costs`, three runs on a loaded AMD
  EPYC: `send_multicast` takes 0.13 to 0.17 µs for 1 member, 0.34 to 0.54 µs for 6 and 1.3 to 2.0 ms for 40,000.
