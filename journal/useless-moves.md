# Moves of primaries that do not help

## Problem

A slow primary's role moves, unless [many hosts are as slow](slow-primaries.md). Under overload, roles moved all the time, and each move lost multicasts and stalled the shard.
With 100 real nodes and eight shards, the controllers moved 15 roles in 22 s (measured, one run on a busy machine).

## Causes and changes

| Cause | Change |
|---|---|
| "Many" was an eighth of the *hosts*, but only hosts with a primary report. With eight shards on 100 hosts, all primaries were too few | The limit is also a quarter of the shards, plus one. Three such runs had 18, 17 and 17 moves before all changes here, and 2, 2 and 1 after them |
| A shard stays after two moves at a similar latency. But each move lengthens an overloaded shard's queues: one moved at 36, 50, 661 and 1,596 ms (simulated) | A move within the last 10 s counts at any latency |
| A new primary is late from its key agreements | [They count as its own load](successor-keys.md) |
| A flood on a large group makes its primary seconds late before the [window](fan-out-window.md) shrinks | While over 512 KiB are unreported in a window that is not reduced, and for 8 s afterward, any lateness counts as the primary's own load |

## Costs

- In a cluster with few shards and many hosts, at most three slow primaries of eight move within 45 s, unless a further one is twice as slow.
- A shard that has moved twice within 10 s stays on its third host while that is late, even if the host is the cause.
- A large group with over 400 kB/s can keep its primary on a slow host for about 10 s.

## What failed

- **Excusing a primary whose load has just risen** was rejected on paper. Every successor's load has just risen, also that of one on a starved host.
- **A limit of 128 KiB on a large group's uncommitted messages** should have kept a flooded primary timely. In four simulated floods it changed the last member's p99 from 37, 18, 14 and 4.7 s to 36, 25, 17 and 4.7 s, and did not prevent the first moves. It was removed.

## What stands in the way

The first two moves of an overloaded shard still happen. A primary cannot tell its own load from a slow host, because its core does not know how much CPU time it gets.

A saturated tenth of the fleet, without these changes, moved about 25 primaries in 2 minutes, at latencies of up to 2.6 s (measured). The slowest few always pass the test of twice the others' latency. The limit by shards does not apply at that size, and no stricter rule was tried.
