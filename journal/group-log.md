# The layout of the log and the index

The group log described here was replaced by the state table of [the segment store](segment-store.md).

## Problem

With a million groups, p99 was over 50 ms at every rate above 8,000 sends/s, while p50 stayed near 23 ms. Each group was one row of
a B-tree, keyed by its hash. A checkpoint changes about a fifth of a shard's groups, and so rewrote nearly every 4 KiB page of that
table (calculated). The write-ahead log's syncs share the device.

All figures are measured on idle 32-core virtual machines, without link-time optimization, with every delivery checked. The
variants of one table ran alternately, three times each. Different tables are from different machines.

```sh
listcast bench --nodes 256 --replicas 3 --write-quorum 2 --node-cpus 0-15 --driver-cpus 16-19 \
  --groups 1000000 --rate 28000,40000 --duration 12s
```

## Options

Each row adds one change to the row that it names.

| | Variant | p99 at 28,000 sends/s, ms | At 40,000 | GiB written | Largest node, MiB |
|---|---|---|---|---|---|
| A | One B-tree row per group (a945cf0) | 78; 78; 80 | 258; 70; 57 | 8.3; 8.8; 8.5 | 228; 223; 230 |
| B | A, trimming only after the slowest member's report | 86; 92; 86 | 121; 76; 74 | 8.6; 8.7; 8.5 | 230; 227; 230 |
| C | B with mimalloc | 76; 76; 86 | 74; 68; 63 | 8.3; 9.8; 9.2 | 216; 198; 235 |
| D | C with huge pages | 119; 90; 80 | 84; 68; 100 | 9.2; 9.4; 9.9 | 256; 253; 252 |
| E | C with all rows in a log-structured merge tree | 46; 43; 62 | 78; 44; 45 | 5.6; 6.1; 6.1 | 244; 270; 264 |
| F | C with checkpoint limits 100 times as high: the bound for any layout | 40; 44; 213 | 54; 63; 51 | 5.2; 5.4; 7.1 | 192; 192; 192 |

The merge tree (`lsm-tree`, commit 9790022) removes the checkpoints' share of the tail. With 20,000 groups at 50,000 sends/s it gains
nothing (p99 38, 44 and 41 ms against 42, 42 and 40), and its largest node has 59 to 74 MiB instead of 42 to 44. It also lacks what the
B-tree has: range deletions that free space at once, an exact size for the quota, and a way to keep reading on a full disk.

Its gain comes from the groups, and those are read only at start. So the third layout keeps the B-tree for messages and keys, and
stores **the groups as a log inside it**, in rows of 63 KiB. It was measured on top of B and the deferred checkpoints of
[many-groups.md](many-groups.md#the-rest-of-the-tail), with a third phase at 46,000 sends/s.

| Variant | p99 at 28,000 sends/s, ms | At 40,000 | At 46,000 | Largest node, MiB |
|---|---|---|---|---|
| **The group log** | 193; 82; 119 | 54; 53; 48 | 98; 88; 107 | 192; 201; 201 |
| The same without `malloc_trim` | 58; 80; 48 | 49; 53; 51 | 92; 98; 86 | 217; 223; 212 |
| That, with checkpoint limits of 4 instead of 10 times | 42; 56; 70 | 70; 50; 52 | 98; 125; 100 | 215; 216; 223 |

At 40,000 sends/s it is level with the bound F, for 135 lines and less memory than the merge tree, so it was chosen. The two were not
run against each other on one machine, and the merge tree's median is 8 ms lower. The first column includes needless shard splits,
which were found only afterwards, so it does not show whether `malloc_trim` costs anything. That call stays, for the memory.

## Costs

- Obsolete records double the groups' share of the disk, and the work of loading them. They first counted toward the quota for ever;
  [the check](second-final-check.md) found that.
- After a split, the upper half's groups are written again.

## Wrong guesses

- *The allocator is the problem.* glibc's functions were 13% of the profile, but mimalloc changed neither p99 nor the CPU time per send,
  and cost 1 MiB per node, or 11 with huge pages. Much of that 13% is probably the first cache miss on a cold heap.
- *Trimming is.* It fell from 2.2% of the profile to 1.0%, which no latency figure shows. It was kept for the CPU time.
