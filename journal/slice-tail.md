# The slice's tail at full load

After [the new data path](data-thread.md), 20 machines of the reference fleet carried their 10,000 sends/s, but with a p99 of 0.3 to 3 s, and refused up to 1%.
The target is twice the floor's p99, about 100 ms. Every figure is measured, with one or two runs for each option.

## The cause

The first guess was the primary's wait in the run queue, which was 43 to 68% of its time. That is a symptom. In percent of a core, a machine spent:

| Plain nodes | Applications | Each backup | A primary | The network's tunnel and kernel threads | Stolen, without a primary | With one |
|--:|--:|--:|--:|--:|--:|--:|
| 37 to 54 | 14 | 3 | 10 | 60 to 83 | 0 to 17 | 13 to 29 |

Stolen time follows a machine's own load, and no machine gets much over 155 of its 200. So the host probably throttles a virtual machine whose total,
with its virtual network and disk, passes two cores. A primary of 1,250 sends/s adds about half to its machine's datagrams (calculated), which cost far more
than the primary itself. The floor's machines use 100 to 116.

## The number of shards

| Shards | CPU per delivery, µs | p99, ms |
|--:|---|---|
| 1,300 | 217, with 88% of the sends acknowledged | infinite |
| 47 | 164 | 737 |
| 16 | 152 to 159 | 442 to 623 |
| 8 | 140 | 328 to 885 |

Those rows are from different commits, and led to one shard per 500 peers. That optimized the mean and ignored the hot spots. The next table has one executable
without link-time optimization, which keeps the slice saturated, in phases of 12 to 15 s. Each cell is the sends acknowledged in percent, the p99 in ms, and the fsyncs per send.

| Shards | No least time between batches | 10 ms | 20 ms | 30 ms |
|--:|---|---|---|---|
| 8 | 99.74; 721; 0.23 | 99.53; 3,932; 0.16 | 97.61; infinite; 0.10 | |
| 16 | 100; 573; 0.39 | 99.98; 541; 0.31 | 99.94; 786; 0.22 | |
| 20 | 99.59; 2,228; 0.50 | 99.73; 1,114; 0.42 | 99.93; 836; 0.31 | 99.89; 950; 0.24 |
| 40 | 99.98; 1,212; 0.73 | 100; 852; 0.68 | 100; 721; 0.58 | 100; 639; 0.49 |

Key agreements fell during each run, which favors the columns on the right. More shards end most refusals, and longer batches pay for them. So there is one shard per 150
peers, but at most one per host, and a primary whose machine is [short of CPU](wake-up-moderation.md) keeps its batches up to 20 ms apart. With two shards per host,
replicas took 16 of the 45 cores of a tenth of the fleet at half load.

A report relay for 128 peers instead of 1,024 removes three smaller hot spots for 0.1 datagrams per send or less. Its own gain is within the noise.

## Scheduling

One run with 8 shards, in phases of 12 s. None of these is outside the spread of the unchanged phases, so none was kept.

| Change | p99, ms |
|---|---|
| None, three phases | 1,835; 451; infinite |
| Replicas 10 `nice` levels above the other nodes | 2,490; 1,409 |
| All nodes at the applications' priority | 688; 852 |
| That, with the default policy instead of `SCHED_BATCH` | 393 |
| Each node pinned to a core | 1,442 |

Pauses of 20 to 30 ms in plain nodes cut their iterations from 11 to 8 per send, saved no CPU, and raised the p50 by 40 to 200 ms.

## Moving primaries to machines with idle CPU

Backups reported their machine's idle time in each ack. A primary under 20% idle for 6 s handed over to a backup with 12 points more. Two alternating
runs each, with 20 shards and 2% churn for 40 s:

| | Idle percent of a core, range over machines | p99, ms | p99.9, ms | Acknowledged, % |
|---|---|---|---|---|
| Without | 12 to 66; 13 to 77 | 369; 377 | 1,933; 623 | 99.95; 99.99 |
| With | 27 to 55; 13 to 75 | 270; 442 | 2,818; infinite | 99.92; 99.87 |

It made 24 and 27 moves in 130 s. Each delayed its shard by about 1.5 s, and a machine with 40 idle is still throttled, so an even load is not enough. Commit
a6f7276 has it.

## Result

With these changes and [cheaper plain nodes](cold-node.md), the slice acknowledges 99.96% or more under churn. Its p99 is still 2.5 to 3.8 times the floor's, except in one run in which the floor's own was 287 ms.

With 1,300 shards and every message retained, commit a8d5a69 collapsed at half load: 39% were acknowledged, two nodes failed, and 473,000 deliveries were outstanding 38 s
after the load. [Slow disks had caused copies](failover.md#slow-hosts), which slowed the disks. With that fixed, c1fc167 acknowledged 99.6% and 99.9% at half load, and delivered everything within 37 s of a full load.
It needed 3.6 fsyncs and 26 datagrams per send. [Sealed segments](long-running-cluster.md#splits-against-sealed-segments) would keep the shards few.

## Not tried

Several peers in one process. In the floor, two processes per machine cut the cost from 70 to 43 µs per delivery.
