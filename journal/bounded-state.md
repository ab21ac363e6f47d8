# Bounding a shard's state

## Problem

In 0.1.0, a shard kept every deleted name for ever, and every former member in memory until that peer confirmed its leave.
A send walked all of them. After a million replacements in a roster of 40,000, a send took 18 ms, and 400,000 deleted names filled
a quota of 8 MiB for good (measured).

## Where an absent peer's record goes

A peer that returns must learn what it is owed in every group, so the shard must find its records from its ID alone.

| Option | Memory per membership | Why not |
|---|--:|---|
| Keep the record in memory | 88 bytes | It grows with every departure, and keeps a deleted group in memory too |
| Rows keyed by peer | 0 | A split divides rows by the group's hash, so both halves would have to rewrite them. Compaction cannot tell which rows are live |
| **Rows keyed by group, and a locator in memory** | 9 bytes | Chosen |

A locator is 30 bits of the peer's hash, 28 of the group's, and a generation of 6 bits. A collision costs one more disk read.
The primary reads the row and puts the record into an entry, so applying an entry never reads the disk.

Time is divided into generations of a quarter of the retention period. Keys, deleted names and ended memberships expire a generation at a
time, by the log index of their rows, so none needs a timer. A group keeps spans of sequences with a time and a size instead of one
record per message.

## Sharing the disk

A group may retain a multiple of the free space, as in the dynamic thresholds of a switch's shared buffer. That needs no ranking of the groups.
With a multiple of 2, a lone group was refused at two thirds of the quota, and the quota's own test failed. The multiple is 4.

## Results

Measured with real processes, one run each, on a machine with a load of 50 to 60 on 32 cores.

| Case | 0.1.0 | Now |
|---|--:|--:|
| Median send to a roster of 40,000 after a million replacements | 18.2 ms | 0.12 ms |
| Its node's memory, before and after a restart | 172, 228 MiB | 101, 50 MiB |
| Failed sends, of 5,000, beside one group that fills a quota of 64 MiB | 3,726 | 0 |
| 300,000 deleted groups whose messages have expired: memory after a restart, and its duration | 273 MiB, 2.8 s | 31 MiB, 0.55 s |
| The same groups while they are still owed a message | 228 MiB | 301 MiB |
| A page of 100 from a history of a million messages, p50 and p99 | | 1.6, 3.8 ms |
| A page of 100 or 1,000 keys of a compact group | | 7.6 or 51 ms |
| A list of 200,000 groups, during which the shard serves nothing else | | 51 to 67 ms |

## Wrong guesses

- The status of an archived membership carried an upper bound of the group's last sequence. The member took it for the head, and waited
  for messages that did not exist. The simulator found that at seed 28.
- The scan for an oversized shard ran every 2 s, and took 44% of the CPU at a million groups.
- An ordered set as the index of lagging peers took 7% there. It is a hash map again.
- A hash map of groups stalled for 267 ms when it grew at 918,000 groups. An `IndexMap` takes 158 ms, and the same time per send.
- The benchmark collapsed at a million groups, and the state was suspected. Its load overlapped the 9.7 million `joined` events of the setup.
  Once it waits for them, 64 nodes at 5,000 sends/s have a p99 of 35 to 41 ms, and backups spend 3% of the cluster's CPU on applying entries.

## Open

- Those events overload the primaries for about 10 s. A new primary with a million unacknowledged memberships is slow for 25 s more, probably
  because the reconciler charges a lagging recipient no more than any other.
- One shard in one process, with reports and storage, takes 3.2 µs per send among 1,000 groups, and 11 to 16 µs among 250,000 to a million.
- A dormant membership takes 115 bytes of disk (simulated).
- An idle caller stays in memory, at 152 bytes, while its peer is in the directory. So does an ended membership that a live peer does not acknowledge.
- Idempotency keys do not count toward a group's share of the disk.
