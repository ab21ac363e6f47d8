# Removing wake-ups

## Problem

The first complete version did 1,350 deliveries per CPU-second with 150 nodes on two cores at 200 sends/s: 80 context
switches, 38 datagrams and 5.2 fsyncs per send. The estimate had been 45 wake-ups at 30 µs. Both numbers were wrong. A
wake-up costs about 80 µs on these virtual machines, and half of that is user code that runs with cold caches. The profile
is flat: no function has more than 1.5%.

All figures are measured, on 8-core AMD EPYC virtual machines whose speed varied by up to 1.5x within minutes. Each
comparison is one run of each variant, back to back on one machine. The counts per send are stable, and the CPU times are
only indicative.

## What each change gains by itself

| Change | Workload | Before | After |
|---|---|---|---|
| No acknowledgment for isolated leaf frames and replies, and clients' acks wait 500 ms instead of 50 | 150 nodes, 2 cores, 300 sends/s | 36.1 datagrams per send, p50 125 ms | 29.3, p50 45 ms |
| One shard per 32 peers instead of per 2 | 256 nodes, 1,000 sends/s | 23.8 datagrams, 41.5 switches per send | 19.3, 33.2 |
| The same, at 5,000 sends/s | | 1.06 fsyncs per send | 0.26 |
| Ring pings every 4 s instead of every second | 150 nodes, 2 cores, 300 sends/s | 27.2 datagrams per send | 24.4 |
| `SCHED_BATCH` | the same | 510 µs per delivery, p99 152 ms | 465 µs, 56 ms |
| The same code address in every process | 256 nodes, 1,000 sends/s | 374 µs per delivery | 288 µs |
| The same, at 8,000 sends/s | | p99 164 ms | 84 ms |
| Fat link-time optimization | 256 nodes, 1,000 sends/s | 294 µs per delivery | 272 µs |

The address was the surprise. Branch predictors and the decoded-instruction cache are indexed by virtual address, so with
address randomization each of 256 processes trains them from nothing. That explanation fits the gain but is not proven:
the machines have no performance counters. The executable is now linked at a fixed address, which measured the same as
turning randomization off (402 against 396 µs). The stack, the heap and the C library stay randomized.

From 0.6.0 on, that needs `LISTCAST_FIXED_ADDRESS=1`. A real host runs one node and gains nothing from it, so the default is the safer build. A comparison of many nodes per machine with an earlier release must set it.

## What did not work

| Tried | Result |
|---|---|
| Transparent huge pages for the heap | 12% less CPU at 1,000 sends/s, nothing at saturation, and 4 MiB more memory per node |
| mimalloc | Within noise (400 against 402 µs), and 9 MiB more memory per node |
| Logs on a memory file system, to test whether the disk was the limit | Still saturated at 3,000 sends/s |
| Skipping acknowledgments, measured alone over 24 s | 36.1 to 34.8 datagrams. A process first needs 200 clean acknowledgments, and most had not had them yet |

## The price of skipping acknowledgments

A lost leaf frame is repaired when the group's next message shows the hole (150 ms), or by the primary's notification
(three report periods). So the transport skips them only while it sees no loss. It must tell a real loss from a needless
retransmission, or a busy machine would turn acknowledgments back on and get busier; the receiver flags duplicates for
that. Making them lazy instead was rejected on paper: with 150,000 peers almost no acknowledgment finds a frame to ride on.
