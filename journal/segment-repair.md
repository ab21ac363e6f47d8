# The cost and the priority of repairs

## Problem

A repair took 5 to 6 ms of CPU per MB at both ends together, against a target of 3. It also shared its links equally with the sends.

## Roofline

A MB is 730 datagrams. The cipher takes about 0.7 ms for both ends, eight copies about 0.8 ms, and the page cache and the checksums about 0.5 ms: 2 ms in all (estimated from a profile).
The socket already used segmentation offload in both directions. The rest was wake-ups: each request of 64 KiB woke four threads about twice each.

## Bursts

Large requests delay the sends on a slow link, which is why they were [8 ms at the order's rate](backlog-tier.md#results). A burst still starts at that size, but now grows to what the path has delivered within 4 ms, up to 1 MiB
and to 125 ms at the order's rate. At 100 Mbit/s, or beyond a round trip of 4 ms, it does not grow, so such a link gains nothing.

**The target is still missed.** These are single runs of `measure_tier` on a shared machine with a load of 30 to 80 on 32 cores. The time is that of eight nodes in one process.

| Code | Segments | ms of CPU per MB | Without the idle nodes' share |
|---|--:|--:|--:|
| Before, with the nodes on a shared runtime | 16 MiB | 16.0 | Not measured |
| Bursts and the backlog lane | 1 MiB | 12.2, 12.5 | 10.2, 7.6 |

The rows differ in their segments and threads, so they show no gain. A burst cannot grow much within a segment of 1 MiB. Segments of 32 MiB on an idle machine come first, alternately with the parent commit.

## Yielding

An ordinary repair's blocks take the [backlog lane](backlog-lane.md). Once a segment is down to two copies, its primary promotes all its running repairs, and a holder promotes the pull that such an order waits for.

Simulated, one run each, with the scenario of `testing/sim/tests/scripted/segment_transfers.rs`: five hosts, 250 sends of 4,000 bytes a second, and several holders that may pull from the primary's host at once.

| Uplink | p99 without a repair | Bulk lane: p99; duration | Backlog lane: p99; duration |
|---|--:|--:|--:|
| 100 Mbit/s | 3.6 ms | 244 ms; 2.4 s | 48 ms; 2.0 s |
| 40 Mbit/s | 7.1 ms | 601 ms; 4.8 s | 70 ms; 5.9 s |
| 24 Mbit/s | 16 ms | 615 ms; 9.5 s | 115 ms; 16.8 s |

So a repair still delays the sends that share its link. We suspect the lane's slow start on each new link, and did not confirm that.

## Two sources

An urgent repair took 6.4 to 11.2 s in that scenario, and one in the background 10.2 to 16.9 s (simulated, 24 Mbit/s, ten seeds). Each pull had one random source, so the segments that came from the primary's busy link set both durations.
A pull that does not yield now asks the less busy of two holders for each chunk, and returns to one source after a failure. It then took 5.3 to 7.1 s, or at most 54% of the time in the background.

## Copies of replicas

These do not yield. On uplinks of 2 Mbit/s with a queue of 100 ms, four of them lose so many datagrams that a new primary once waited over 3 s for its appointment. The table has the first send after the loss of four replicas (simulated).

| Variant | Seeds | Median | Longest |
|---|--:|--:|--:|
| As it is | 10 | 1.3 s | 7.2 s |
| A smallest congestion window of two datagrams beside a long queue | 10 | 1.0 s | 4.7 s |
| The backlog lane | 5 | 7 ms | 64 ms |

We kept the first. The second gains little. With the third, a shard might stay under-replicated for as long as an overload lasts, which needs a measurement on real processes.

## Long-lived holders

A primary takes the older of two random candidates. Simulated repairs per copy and day, for a mean lifetime of 100 minutes:

| Lifetimes | 1 candidate | 2 | 4 | 8 |
|---|--:|--:|--:|--:|
| Exponential | 14.4 | 14.4 | 14.5 | 14.4 |
| Weibull, shape 0.5 | 5.5 | 4.2 | 3.5 | 2.9 |
| Log-normal, sigma 2 | 2.2 | 1.3 | 0.8 | 0.5 |

Two stay. They have most of the absolute gain, and with n candidates the oldest hosts get n times the mean load, also where age predicts nothing.

## A full queue is no refusal

A black-box run on five hosts stayed under-replicated for over 60 s after one disk had been full for 6 s. By the times of its files, that holder got no copies for 30 s, then those of one shard, and the other's only after its restart.
A primary orders nothing for 30 s from a holder that has refused. Both shards' 30 s ended together, and their eight repairs and a seal exceed a holder's queue of eight. That was a refusal too, which cost one shard another 30 s.
**The second refusal is inferred**, since only a debug log names it.

A holder now leaves such an order unanswered. Its primary repeats it each second, and gives up after 8 s. The price is that a stalled holder with a full queue delays an order by those 8 s, instead of passing it on at once.
A shorter or growing pause after every refusal was not tried: a full disk would then be asked more often.
