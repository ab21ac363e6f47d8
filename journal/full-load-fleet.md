# The fleet at its full load

`bench/fleet.sh` ran twice on a tenth of the fleet and once on all of it, on virtual machines of 4 cores with 300 nodes each. All figures are measured.
[Performance](../docs/performance.md#the-full-fleet) has the targets, and [fleet-driver.md](fleet-driver.md) the changes to the benchmark.

## Rehearsals

50 machines, with the directory padded to 150,000 entries. Each cell is the sends acknowledged in percent, then the p99 and the p99.9 in ms.

| Commit | Shards | The floor's p99 at half and full load | Half load | Full load | 150% | 200% |
|---|--:|---|---|---|---|---|
| b0a6471, with a stale profile | 100 | 49; 96 | 99.9999; 84; 135 | 99.88; 467; 3,408 | 98.98; 4,194; infinite | 95.8 |
| a8d5a69 | 50 | 121; 194 | 99.9998; 106; 295 | 99.99; 250; 541 | 99.97; 672; 1,769 | 98.3 |

Both lost one machine on purpose, and all 132 and 184 million deliveries were right. The first showed these faults, which were fixed for the second:

- Two shards per host only doubled the batches: [slice-tail.md](slice-tail.md).
- Single shards refused sends for seconds under churn: [failover.md](failover.md), [admission-control.md](admission-control.md#reports-between-the-calls).
- A stopping node went on delivering, so 27 of 277 never had all their acks confirmed.
- Controllers kept up to 74 MiB, and former ones 57, because the allocator held snapshot buffers.

## The full run

Commit a8d5a69, with 500 shards. The floor's p99 was 255 ms at half load and 1,178 ms at full load.

| Phase | Seconds | Sends/s acknowledged | Share, % | p50; p99, ms | Machines' CPU: median; highest, % |
|---|--:|--:|--:|---|---|
| Half load, no churn | 15 | 249,953 | 99.9999 | 38; 172 | 61; 88 |
| Half load | 60 | 249,995 | 99.997 | 40; 254 | 62; 89 |
| Full load, no churn | 15 | 498,952 | 99.88 | 86; 1,671 | 76; 95 |
| Full load | 120 | 497,091 | 99.45 | 106; 3,539 | 78; 95 |
| Full load, three machines destroyed | 40 | 492,363 | 99.44 | 106; 1,409 | 78; 94 |
| 125%, no churn | 8 | 591,440 | 98.3 | 176; 8,258 | 81; 95 |
| 150% | 8 | 670,766 | 93.0 | 352; infinite | 87; 96 |
| 200% | 8 | 695,652 | 76.6 | 950; infinite | 92; 97 |

Every message had arrived 4 s after the half load, 10 s after the full load and 34 s after the ramp.

The wrong guess was that the tenth predicts the tail. It predicted the cost, 116 against 119 µs per delivery, but 500 machines include slower ones than 50 do.

## What it showed, and is not fixed

| Observation | Evidence | Probable cause, not confirmed |
|---|---|---|
| 0.55% of the sends failed at full load, nearly all as `overloaded` | 16 to 22 machines were over 90% busy, and the busiest had a quarter of their time stolen. Hosts lost their roles for slowness 70 times in the whole run | The outlier rule relieves about 1% of the hosts at a time, and a few percent were saturated |
| The last of 40,000 members had a p50 of 0.45 s at half load and over 10 s at full load | All datagrams dropped at full sockets were on at most six machines | Every such send reaches every machine, and relays are chosen without regard to load |
| Nodes sent 0.67 redundant datagrams per send at full load | That is 4% of the traffic | The network's loss passed the [threshold for copies](loss-redundancy.md) |
| The controllers' leader had 106 to 113 MiB | Its successor had 60 to 66 | What the first leader allocated for 150,000 admissions |
| The start took 170 s | About 1,300 nodes a second were started, and the last ones took another minute | Not analyzed |
| 363 of 5,443 stopping nodes exited with unconfirmed acks | Five of them at half load | They waited for an overloaded shard |
| The controllers had four leaders within 2 s at full load, and changed again in the ramp | | Not analyzed |
| A few nodes without a role had up to 70 MiB; 99% had under 15 | | They had just lost or were gaining a role |

Key agreements were still 2.3 per send after three minutes, and 1.9 at full load.
