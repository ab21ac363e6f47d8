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
