# Reading little more than is delivered

## Problem

Catch-up read 46 to 130 times the bytes that it delivered. A small group has a few hundred bytes in each file of rows, and a lookup read a block of 32 KiB for them. From a segment, it read and transferred blocks of 16 KiB, and
extents of up to 256 KiB for a fetch of 16 KiB. One answer also read one lookup prefix after the other, each with a round trip to a holder.

## Roofline

A message of 350 bytes has about 375 in a row, so the least ratio is 1.07. A device reads at least 4 KiB, which no layout changes; the ratios here count the bytes that `pread` returns.
The member's one thread decrypts and copies a MB in about 1.5 ms, and spends about 2 µs on each message. That allows about 500 MB/s with messages of 4,000 bytes, and 140 MB/s with 350 (estimated from profiles).

## Changes

1. **Slices.** The index of a file has a checksum for each slice of a block: 512 bytes where groups change, and 4 KiB within one. A lookup reads only its slices, and the whole block if one is wrong.
   The blocks did not change, and release 0.4.0 ignores the table. It takes about 16 bytes of memory per slice, up to 3% of a file.
   Smaller blocks were rejected, because the scrub, the holes and the compactions would have 64 times as many to handle.
2. **Exact ranges.** An extent has its own checksum, so a holder sends just its bytes, unverified. If they are wrong or the holder is silent, the primary reads the blocks, from any holder.
3. **Extents of 32 KiB**, and adjacent ones in one request. That made a cache of extents unnecessary.
4. **Read-ahead.** An answer starts up to 16 lookups at once, and ends them at the sequence that the group's mean size predicts. Requests beyond 256 wait, where they used to fail.

The nearest holder was already chosen, by the round trip to its site. Changes 2 to 4 were measured only together.

## Results

`crates/node/examples/measure_tier.rs` checks every message. The groups have Zipf traffic.

**Rows** (measured, one run each): a million messages of 350 bytes in 6,000 groups. The ratio is of bytes read to payload delivered. This backlog was written within 40 s, so it has few files, and the old ratios are far below those of the problem.

| The member's groups | Before | Slices and read-ahead |
|---|--:|--:|
| The busiest | 1.75 | 1.03 |
| Every 30th | 6.17 | 1.20 |
| All | 3.47 | 1.32 |

The test in `crates/storage/src/segment/slices.rs` shows the slices by themselves: for groups of one to three messages, over 20 times without them, and under 2 with them.

**Segments** (measured, one run each). The ratios are of the bytes that all nodes read from files, and of those that the holders sent. The page cache was warm.

| Backlog | The member's groups | Files | Holders | MB/s |
|---|---|--:|--:|--:|
| 200,000 messages of 350 bytes in 6,000 groups, all sealed, busy machine | The busiest | 1.47 | 1.33 | 61 |
| | Every 30th | 1.43 | 1.22 | 29 |
| | All | 1.32 | 1.14 | 54 |
| 600,000 of them, about two thirds sealed, idle machine with two other runs | The busiest | 1.43 | 1.12 | 101 |
| | Every 30th | 1.47 | 0.98 | 103 |
| | All | 1.27 | 0.82 | 156 |
| 34,000 messages of 4,000 bytes in one group, all sealed, busy machine, two members in turn | That group | 1.28, 1.27 | 1.26, 1.24 | 175, 244 |

**The target of 200 MB/s is missed with messages of the usual size**, and was reached in one of two reads of large ones. The profile is flat. The old code could not be compared, because it kept its rows.

**Pages.** Fifty messages at random offsets of a group with 47,766 took 1.2 ms at the median and 1.9 ms at p99 on the idle machine, and 1.8 and 10.0 ms with 16,076 on the busy one.
A history of 100 million was not run. It needs the same two lookups and one parallel round of requests, so we extrapolate the same time, plus a read of the holder's device.

## Direct reads were not built

Members could read from the holders, which would spare the primary one receive and one send per byte.

- A segment mixes groups, and an extent may span a member's join or a purge. A holder knows no group, so it would need a signed range for each read, and the primary would still have to read the extents that a membership cuts.
- A member that was absent for 23 hours would contact about 11,000 holders, each with a key agreement and a new congestion window, for a mean of 87 kB (calculated). It now has one warm link per primary.
- Catch-up shares an answer among the members of a site, and ranks the groups by one window per primary. Both would be lost.
- The primary forwards 17 Mbit/s if all absences last an hour (calculated), and a local one forwarded over 800 Mbit/s in the runs above on the idle machine.

If most absences last a day, a primary must forward 394 Mbit/s. Then its backups, which have the location rows, should answer fetches first.
