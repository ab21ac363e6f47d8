# Wake-up moderation

## Problem

256 node processes on 8 cores used all the CPU from 3,000 sends/s up to over 10,000. Batching came only from waiting in
the run queue, and each of a send's eleven wake-ups waited there, so p99 was 150 ms at half the capacity.

## Options

Measured with 256 nodes, 3 replicas, 8,000 sends/s (75,000 deliveries/s) on one noisy 8-core virtual machine, one run each.
The pause is a multiple of the measured scheduling delay, and shorter on nodes that a send waits for.

| Multiple | Longest pause | On the write path | p50, ms | p99, ms |
|---|---|---|---|---|
| none | | | 36 | 84 |
| 8 | 16 ms | 1/8 | 33 | 92 |
| 24 | 24 ms | 1/8 | 31 | 115 |
| 24 | 24 ms | 1/24 | 31 | 107 |
| **64** | **24 ms** | **1/24** | **10** | **32** |

A timid pause gains nothing: it has to be long before the run queues have grown, so that they never do. A later repeat of
the last row, in a slow period of the machine, gave a p99 of 250 ms, so the table overstates how sure the choice is. A
fixed pause was rejected on paper, because it would add its length to every delivery on an idle machine.

## The first design failed on an idle machine

Everything below is measured with 256 nodes on 16 cores of an idle 32-core virtual machine, one run of 2 to 6 s each.
Repeats of one variant differ by up to 30% in p99 and 3% in CPU.

The design above (commit 150e316) polled only the UDP socket. It had two faults. Socket timestamps include the time to wake
an idle core, so it paused at 1,000 sends/s. And it exempted every node with a call in flight, which at a high rate is
every node, while each API request still woke the thread.

The present design sleeps in the runtime's park hook, so one wake-up serves the socket, the API, the timers and the disk.
Its signal is the kernel's own account of the run-queue delay.

| Variant | p99 at 1,000 sends/s, ms | Highest rate with p99 under 50 ms | p99 at 20,000 sends/s, ms |
|---|---|---|---|
| No moderation, default scheduling policy | 4.5 | under 10,000 | 606 |
| Polling the socket | 26 | 10,000 | 2,425 |
| Sleeping in the park hook, fixed at 8 ms | not run | 30,000 | 28 |
| **The same, by run-queue delay** | **3.8** | **30,000** | **24** |

## Further changes, each by itself

| Change | Sends/s | p99 before, ms | After | Kept |
|---|---|---|---|---|
| A random phase for cursor reports | 40,000 | 62 | 54 | Yes, though within the noise |
| Staging a checkpoint in steps | 42,000 | 72; 62 | 60; 47 | Yes: its last step takes 3 ms instead of 20 |
| Delay multiple 160 instead of 64, with a fan-out limit of 128 | 42,000 | 60; 47 | 52; 52 | The multiple only |
| Fat link-time optimization | 42,000 | 37.6 µs per delivery | 36.3 µs | Yes |
| Four times larger checkpoints on a busy shard | 42,000 | 51 | 66 | No. Runs of 6 s had shown a gain, but held no checkpoint |
| Default scheduling policy for the log thread, or for all | 45,000 | 119 to 135 | | No: not distinguishable from the other variants |
| Primaries' interval 1/2 or 1/8 instead of 1/4 | 45,000 | 109 to 121 | | No: the same |
| 32 shards instead of 8 | 40,000 | 54 | 80 | No |
| A larger glibc thread cache | 42,000 | 60; 47 | 62; 47 | No |
| 17 cores for nodes and 3 for the driver | 42,000 | 60; 47 | 86; 84 | No: the driver falls behind |
| Splitting at 65,536 groups instead of 8,192, with a million | 25,000 | 1,376 | 59 | No: a copy encodes a shard in one piece. The first figure includes rebalancing |

## The primary as the multicast source

The experiment held a multicast in `answer_call` instead of returning the destinations; it is not in the repository. At
45,000 sends/s it needed 8.1 datagrams per send instead of 10.7, 33.4 µs per delivery instead of about 35.5, and p50 was
18 ms instead of 25. The busiest node went from 0.34 to 0.61 cores. The sender stays the source: the gain is small, and
the cost falls on the process that limits a shard.

See [acknowledgment-paths.md](acknowledgment-paths.md) for backups that acknowledge to the sender, and for the delays.
[multicast-source.md](multicast-source.md) repeats this experiment with batching, and varies the fan-out limit by payload
size.

## Removed with the data thread, and restored

[A wake-up became cheaper](data-thread.md), and primaries batch by themselves. So commit 2e34d1a was measured with and
without the pauses, in rotating order on each of twenty 2-core virtual machines. Each cell is the median of twenty runs.

| Nodes, sends/s | p50, p99 with pauses, ms | Without | CPU per delivery without, as a ratio (range) |
|---|---|---|---|
| 33, 800 | 11.3, 28 | **3.4, 13** | 1.06 (0.93 to 1.16) |
| 33, 1,600 | 17.9, 34 | **6.0, 22** | 1.10 (0.91 to 1.24) |
| 48, 2,500, nearly saturated | 27, 84 | 29, 88 | 1.03 (0.94 to 1.28) |

With 64 nodes on 4 cores of a machine that other work kept busy, three pairs had a p50 of 22, 23 and 13 ms with the pauses and 9, 9 and 8
without, for 28, 46 and 6% more CPU. With 3,000 nodes on twenty machines, one run each, the CPU was equal within 3%. There, p99 was 123 ms with
and 76 without at half load, and 168 and 209 at three quarters. At full load both saturated, and acknowledged 99.9% with and 98.5% without.

The conclusion was that the pauses pay latency for CPU that is idle anyway, and that a saturated machine batches without them. Commit
2d96248 deleted them. That was a wrong guess: the case of 256 nodes on 16 cores had not been repeated. Three alternating runs of it, on an idle machine:

| Sends/s | p99 with pauses, ms | Without |
|--:|---|---|
| 45,000 | 38; 32; 50 | 721; 672; 360 |
| 60,000 | 72; 74; 43 | infinite; 934; 819 |

The pauses are restored. Their cost is the higher p50 of a small, partly loaded machine.
