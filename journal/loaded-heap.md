# The tail and the heap of a loaded node

## Problem

Five nodes kept a p99 of 20 ms only up to 150,000 sends/s. The target is 200,000. Every figure here is measured on virtual machines with 32 idle cores, with thin link-time optimization and every delivery checked.
Semicolons separate alternating runs. The builds had a timer around each batch of each thread.

```sh
listcast bench --nodes 5 --groups 20000 --node-cpus 0-19 --driver-cpus 20-31 --rate 200000 --duration 6s
```

## The suspects

| Suspect | Evidence at 9b7fa520 | Verdict |
|---|---|---|
| **The allocator returns free pages** | Any thread stalled for 10 to 56 ms, even in code that usually takes 0.3 ms. With `MIMALLOC_PURGE_DELAY=-1` the loop's longest batch took 3 ms | Half of the p99 |
| Staging a checkpoint | 3% of the shards' thread, and at most 7 ms at once | No |
| Reports | 2% of the loop, and at most 2 ms at once without the allocator's stalls | No |
| The loop borrows the core | 1% of the loop | No |
| Datagrams dropped by the socket | None | No |
| The disk, which five logs share | A sync takes 1.4 ms while the files grow, and 0.8 ms over 33 s. On tmpfs the p50 is 4 ms lower | Open |

Each checkpoint frees the messages of seconds. mimalloc returns such pages 4 s later, all at once, in whichever thread allocates then. That thread faults them in again soon afterwards.

## The design

While the further threads run, the allocator's delay is longer than the 30 s at which a task on the main thread already returned free pages. So that task does it all. A node without those threads is unchanged.
A longer delay for all nodes was rejected on paper: hundreds that start on one machine would keep their peaks together.

| Build | p99, ms | Longest batch of the loop; the network; the shards, ms | Largest node, MiB |
|---|---|---|---|
| 9b7fa520 | 55; 111; 51 | 41; 48; 56 | 312; 273; 262 |
| With the buffers below | 55; 131; 57 | 23; 27; 36 | 264; 262; 297 |
| **And the deferred release** | **30; 31; 28** | 3; 4; 12 | 281; 318; 265 |
| And huge pages | refusals; 27; 32 | 79; 95; 79 | 415; 363; 273 |
| And prefetching in the allocator | 90; 117; 36 | 12; 15; 22 | 406; 333; 336 |

The last two were not kept. For the huge pages, a background thread collapsed each mostly resident 2 MiB with `MADV_COLLAPSE` once a second. They saved 1 to 2% of the CPU time, and added stalls.
The commit "Return a loaded node's free memory in the background, and collapse its heap into huge pages" has the code. Prefetching the next free block at each allocation saved another 1 to 2%.

## The buffers for messages out of order

The busiest groups have five senders, whose multicasts overtake each other. With `--primary-multicast` they do not, and the loop runs for 60% of the time instead of 79%.
Half of that path was about a dozen operations per message on two trees that all groups shared. Each group now has two sorted queues. The loop's share fell from 78; 81; 77% to 77; 77; 77%, with 8 to 14% more iterations.
The p99 did not change.

## The result

Without the timers, for 5 s, on a host that was contended in the first and the third round. **The target of 20 ms is missed.**

| Build | Acknowledged, % | p99, ms |
|---|---|---|
| 9739ce6a | 95.2; 100; 100 | infinite; 68; 88 |
| These changes | 99.1; 100; 100 | 172; 25; 39 |
| And [overflow checks](overflow-checks.md) | 100; 100; 100 | 32; 31; 37 |

## What stands in the way

At 200,000 sends/s the loop runs for 77% of the time, the shards for 69% and the network for 67%. Less a fixed 25 µs per batch, the loop needs 3.2 µs per send of the cluster, so it ends at 310,000 (extrapolated).

[The stages](send-stages.md) of three runs, with a slower build of 16 code generation units and their logging:

| Part, ms | At the p50 | At the p99 |
|---|---|---|
| The sender's flow control | 0.0; 0.1; 0.0 | **23; 29; 62** |
| The batch's wait, the sync and the quorum | **8.2; 8.7; 8.7** | 14; 23; 20 |
| The queues of the sender's and the member's loop | 2.3; 2.4; 2.4 | 9; 26; 14 |
| Order and repair at the member | 0.4; 0.4; 0.5 | 10; 20; 17 |
| All | 13; 14; 14 | 68; 100; 127 |

So a commit takes two thirds of the median, and after a short stall, flow control keeps sends waiting for several times as long. With that build and a driver that never returns memory:

| Variant | p50, ms | p99, ms |
|---|---|---|
| Unchanged | 12.5; 13.6; 12.5 | 63; 102; 88 |
| A group may have as much in flight as the sender's other groups, instead of a quarter | 12.0; 13.3; 12.0 | 32; 49; 43 |
| The same, and a batch waits at most 2 ms for the previous commit | 11.5; 22.5; 11.5 | 49; refusals; 80 |
| A frame of 32 KiB or more extends the log without zeros | 11.3; 12.5; 11.5 | 28; 74; 80 |

The second round's host was contended. None was kept. The larger share lets one flooded group double the others' queues. Without the zeros, a start cannot tell a truncated log from a torn write.
