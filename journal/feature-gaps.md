# The gaps outside the steady send

## Problem

Only the steady send had been timed. `listcast-feature-bench` times the other features through every interface. All
figures here are measured with it, through the JSON WebSocket unless stated otherwise, on a shared 32-core virtual machine
with a load average of 8 to 45. Variants ran alternately. Differences under about 30% are noise.

## What each change gained

| change | case | before | after |
|---|---|---|---|
| No moderation during a catch-up | 25,000 × 4 KiB, all processes on one core, three pairs side by side | 4.3, 4.0, 4.1 s | 0.73, 0.94, 0.60 s |
| Message blocks | catch-up of 50,000 × 4 KiB, binary WebSocket, one run | 0.80 s | 0.60 s |
| Blocks, and SIMD base64 without the escape scan | the same through JSON | 1.3, 0.67, 0.97 s | 0.35, 0.53, 0.62 s |
| Those, and the CLI's check for plain ASCII | the same through `listen --json` | 1.8, 1.7, 2.1 s | 0.72, 0.86, 0.64 s |
| Recipients in chunks | pipelined join, 40,000 members | 49, 59, 63 µs | 11, 10, 12 µs |
| A fetch window in bytes | 100,000 groups × 5 messages on loopback, one run | 1.7 s | 1.5 s |
| | groups per round trip, by construction | 32 | 256 |
| Paced acks | 200,000 acks that precede their statuses, in a test of the member | all become calls, by construction | at most 256 in flight |

- **Moderation** was the worst gap, and no suspect. Its first form counted the node's own busy time as scheduling delay,
  so a catch-up of 200 MB took 14 s instead of 1 s, and one of 100,000 groups did not end within the run's time limit. Measuring the
  run queue instead cures that on an idle machine. On a busy one, a catch-up still advanced by one answer per pause.
- **Blocks.** redb rounds a page up to a power of two, so a message of 4 KiB took 8 KiB; seven now share 32 KiB. A replica
  applies an entry without reading its disk, so it cannot look up which block straddles the start of a deleted range.
  Aligning blocks to spans of 64 sequences makes that computable. Empty messages gained nothing measurable. A replica that
  receives a backlog by transfer still stores one message per row.
- **Acks.** With 100,000 groups a restart of the node took only 0.2 s, so the repeated acks cost little time. But about 131,000
  calls fill the limit on unresolved operations, after which sends are refused.

## A node beside a busy program

Two measures for many nodes per core also applied to one node beside any busy program: wake-up moderation, and the batch
scheduling policy. Measured through HTTP on two cores that a compiler shared at idle priority, at a load average of 90 to
175, with three alternating runs of `--features sends`:

| change | case | before | after |
|---|---|---|---|
| No moderation below 32 live peers | send 0 B, 64 connections | 464, 462, 472 µs | 208, 208, 228 µs |
| The default policy, without moderation in both | send 0 B, one at a time | 14, 12, 12 ms | 1.7, 3.6, 3.3 ms |
| Both | send 0 B with a key, one at a time | 20, 22, 22 ms | 2.6, 3.3, 3.4 ms |
| | the same, 64 connections | 450, 404, 391 µs | 124, 147, 153 µs |

The first guess was that moderation caused the latency too; removing it left 16 ms, which is four scheduler ticks. With 8
and 24 nodes on those cores at 1,500 sends/s, moderation changed the deliveries per CPU-second by -10% to +31% in six pairs, and p99 in both directions.
The cluster's size is only a proxy for the nodes per core: a large cluster with one node per busy machine still pays.

## Wrong guesses

- **JSON.** Small messages arrive as fast through JSON as through the binary protocol, at about 1 µs each. Only base64 mattered.
- **Idempotency keys** cost 25 µs instead of 7 µs in one group. Three runs each of these gave 22 to 28 µs, so none was kept:
  skipping the lookup in the previous period, reusing redb's read transaction, and a cache of 2 MiB. The second lookup is
  cheap while its table is empty. The cost is the one leaf page that a random key misses, of which about 4 µs is redb
  scanning its 131 write buffer stripes. A Bloom filter would avoid the read, but its memory grows with the retention period.
  - A lookup among 90,000 stored keys takes 8.3 to 9.9 µs of CPU for a random key, and 1.2 to 1.6 µs for an ascending key
    or in the empty period. So the documentation recommends ascending keys, and the benchmark has both. End to end they gain
    less: 19 to 21 µs per send instead of 25 to 31, against 5 to 7.5 without a key.
  - The stripes are scanned because redb 5.0 follows each durable commit with a non-durable one, which has no public
    switch. A second, empty commit should clear that state, for one more fsync per checkpoint; it was not tried.
  - A filter of 1 MiB holds 800,000 keys, which is 80 s at the rates where the read matters. It would help only the benchmark.
- **The CLI** spends 4.1 of its 5.5 ms of CPU before it connects; `/bin/true` takes 1.6 ms. `send --lines` stays at one
  round trip per line, because with a pipeline a failure would not leave a prefix of the lines saved.
- **Verifying the store at open.** Restarting all storage nodes with 100,000 groups and 200 MB takes 1.4 s, against 0.37 s
  when empty. It is linear, and it is what detects damage, so it stays.

## A slower restart

Restarting all storage nodes with 100,000 groups and 200 MB took 4.5 and 5.0 s in two runs at commits 5ee7c5f and d712331,
and 0.9 to 1.4 s before. At e09389c, with a small change to the quota, three runs took 4.2, 2.5 and 1.7 s. The larger checkpoint limits, which leave a longer log to replay, were the suspect.
The time went to the checkpoint of that log, for which the replicas [no longer wait](many-groups.md#the-rest-of-the-tail).

## What remains linear

- A checkpoint writes a changed group's whole row, and `show` trims a changed group. Neither shows at 40,000 members.
- `subscribe` visits each of the peer's groups, at 0.45 µs each.
- One group's catch-up has one fetch of 256 KiB in flight, which extrapolates to 3 MB/s at a round trip of 80 ms.
