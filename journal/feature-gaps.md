# The gaps outside the steady send

## Every feature through every interface

Measured with `listcast bench features --sdk-directory sdk` at about e25a55c, without link-time optimization. Three storage nodes (write quorum 2, with fsync), the
application's node and the application share a virtual machine with 4 AMD EPYC cores. Each cell is the slower of two runs' medians. The rows of round trips and plain catch-up,
and the last three cells of the pipelined sends, have one run. The machine's speed varied: a plain send took 0.9 to 1.6 ms.

| Feature | Library | Rust client | JSON WebSocket | HTTP | Python | TypeScript | CLI |
|---|--:|--:|--:|--:|--:|--:|--:|
| Send and receive 0 B / 4 KB, ms | 1.0 / 1.0 | 1.4 / 1.5 | 1.2 / 1.8 |  | 1.6 / 1.5 | 1.8 / 1.8 | 8.7 / 8.7 |
| Pipelined send of 0 B / 4 KB, µs | 13 / 55 | 13 / 60 | 14 / 62 | 77 / 126 | 27 / 83 | 21 / 63 | 15 / 46 |
| Catch up on 500,000 × 0 B / 50,000 × 4 KB, s | 1.0 / 0.9 | 1.0 / 0.9 | 1.1 / 0.9 |  | 3.3 / 1.9 | 3.5 / 1.5 | 1.3 / 1.2 |
| Page of 100 from a history of 100 / a million, ms | 1.3 / 2.5 | 1.9 / 2.3 | 2.1 / 2.3 | 2.6 / 2.5 | 1.9 / 2.1 | 3.0 / 3.7 | 10 / 9.4 |
| Read that million, s | 3.9 | 4.6 | 5.8 | 5.7 | 5.2 | 8.4 | 7.8 |
| State / catch-up of 20 keys after 500,000 updates, ms | 5.7 / 0.9 | 2.2 / 1.2 | 4.2 / 1.7 | 3.7 | 2.7 / 1.1 | 3.3 / 2.1 | 9.0 / 7.1 |
| The same with 200,000 keys, s | 4.9 / 1.8 | 4.6 / 2.1 | 5.7 / 2.4 | 5.9 | 5.7 / 1.8 | 6.3 / 2.3 | 5.8 / 1.5 |
| Largest backlogs of 10 / 200,000 groups, ms | 1.6 / 33 | 2.1 / 31 | 2.5 / 29 | 3.5 / 31 | 2.8 / 32 | 3.3 / 34 | 9.7 / 45 |
| Backlog holders of 6 / 40,000 members, ms | 1.5 / 2.8 | 1.6 / 2.7 | 1.7 / 3.0 | 2.1 / 3.2 | 1.8 / 3.0 | 2.6 / 3.3 | 10 / 11 |
| Take over a killed worker's 40 / 10,000 groups, ms |  | 2.4 / 311 | 3.1 / 293 |  | 4.4 / 629 | 9.7 / 646 | 4.6 / 362 |
| Conditional send, ms | 1.1 | 2.0 | 1.5 | 2.0 | 1.7 | 2.1 | 9.5 |
| Replace 2 / 10,000 admins, ms | 1.5 / 8.1 | 1.3 / 9.1 | 1.8 / 23 | 2.3 / 27 | 2.3 / 22 | 1.6 / 19 | 9.9 / 107 |
| Receipts of 6 / 40,000 offline members, ms | 1.4 / 23 | 2.1 / 32 | 1.2 / 39 | 2.4 / 47 | 1.8 / 30 | 2.6 / 40 | 8.6 / 85 |
| Send and receive through an embedded node's API, ms |  | 1.3 | 1.7 |  | 2.4 | 2.5 | 10 |

An empty cell does not exist: HTTP has no subscription, and the library no shared one. About 7 ms of each command is its process. `group sync` replaces 6 / 40,000 members in
12 ms / 1.6 s. `tail` prints 500,000 messages in 2.0 s, and a new one after 55 ms, because it polls.

Python and TypeScript run the same cases through their conformance drivers, which time each batch themselves. Timing from outside would include a second JSON encoding of every result.
That replaced three copies of a client benchmark, and with them the clients' CPU time per message.

### Targets

| Target | Result |
|---|---|
| A page of 100 from a million in 5 ms | Median 1.2 to 3.7 ms, and 9 ms with the command's start. Its p99 is 2.5 to 9.4 ms, and up to 7.5 ms in a group of 100: each read waits for a commit |
| Reading 100 MB/s leaves the sends' p99 within 2 times | 1.2, 1.3, 1.0, 0.9, 2.1, 1.7 and 1.2 times, from 1.5 to 7.9 ms. With the reader on the sender's own thread: 2.5, 2.1 and 1.5 |
| A compact group's storage follows its keys | 0.23 MB of segments after 1 GB of updates to 20 keys, with an offline member |
| Its state is exact across pages, during sends | Yes, over 99 pages and 18,000 updates |
| One of several contenders wins | In all 102 rounds of 8 contenders, for a send and for the admins, while each of 5 storage nodes was killed. No loser could then delete the group |
| Four Python workers process 3.5 times as much as one | 3.57, 3.59 and 3.62 times, on 4 cores that the node shares |
| Receipts of 40,000 live members within 3 s | Simulated over three sites: 1.5 s after the last ack reaches its node, and 1.8 s at worst of 10. A client library adds up to 0.5 s. Measured with one member: 0.8 s |
| The checkers catch planted bugs in these features | All six, each at the first seed |
| The dashboard under a partition | 80 of 230 peers cut off by a packet filter: nothing is green on their side after 2.0 s, and the other side shows them as down after 2.1 s |
| The demo compiles in half the time | 461 CPU-seconds against 1,258 for 0.1.0. With 4 jobs on a busy machine, 347 s against 730. One run each |

### Gaps

| Found | Cause | Change | After |
|---|---|---|---|
| An open-loop reader of 100 MB/s timed out, in 2 of 2 runs | The ninth concurrent page made the primary ask for a repetition. The member then repeated all calls of the group, also those whose pages were in transit | 4 MiB of pages in flight per shard, and a queue at the primary. The two were not measured apart | A page's p99 is 4 to 12 ms. 1,500 pages at once take 3.4 s |
| The state of 200,000 keys took 19 s | Each of a page's 1,024 reads checked the whole page for lost rows | It checks its own range | 5 s |
| Receipts took up to 2.8 s (simulated) | An ack that just missed a solicited report waited 1.4 s for the next solicitation | One solicitation per report period | 1.8 s |
| A page of 10,000 groups asked each shard for 10,000 | | Twice the shard's share | No measurable gain with 8 shards, where the scans dominate. With 256, a shard returns 110 groups, by construction |
| A member file's first row `Player #1,ID` was dropped without an error | The rest of the row was taken for a comment, and its start for a header | A comment follows the ID. UTF-16, legacy encodings and CR are read too | |
| Nothing showed whether a backlog's holder has a subscriber | The primary does not know | A trace reports it, which costs the send path no byte | |

What remains:

- Catch-up is slower than [in 0.1.0](release-0.1.0/features-performance.md), on another machine: 0.8 to 1.0 s against 0.23 s for 500,000 empty messages, and 3.6 s against 0.87 s for
  100,000 groups. The profiles are flat. A fifth of the first is the benchmark's own check.
- A pipelined empty send took 6 to 7 µs at d957a31, and 11 to 14 µs here. The cause was not isolated; the changes between them include the isolation of floods and longer batches.
- The state reads one block per key, at 25 µs, because values are stored by sequence and listed by key.

## The round before release 0.1.0

Only the steady send had been timed. `listcast-feature-bench` times the other features through every interface. All
figures here are measured with it, through the JSON WebSocket unless stated otherwise, on a shared 32-core virtual machine
with a load average of 8 to 45. Variants ran alternately. Differences under about 30% are noise.

### What each change gained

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

### A node beside a busy program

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

### Wrong guesses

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

### A slower restart

Restarting all storage nodes with 100,000 groups and 200 MB took 4.5 and 5.0 s in two runs at commits 5ee7c5f and d712331,
and 0.9 to 1.4 s before. At e09389c, with a small change to the quota, three runs took 4.2, 2.5 and 1.7 s. The larger checkpoint limits, which leave a longer log to replay, were the suspect.
The time went to the checkpoint of that log, for which the replicas [no longer wait](many-groups.md#the-rest-of-the-tail).

### What remains linear

- A checkpoint writes a changed group's whole row, and `show` trims a changed group. Neither shows at 40,000 members.
- `subscribe` visits each of the peer's groups, at 0.45 µs each.
- One group's catch-up has one fetch of 256 KiB in flight, which extrapolates to 3 MB/s at a round trip of 80 ms.
