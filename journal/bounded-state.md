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

A locator is 29 bits of the peer's hash and the address of its row. A collision costs one more disk read.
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

## Dormant members

The targets are 32 bytes of disk and no memory. With a row and a record each, a dormant membership took 79 bytes of files and 13 of memory.

| Design | Disk, bytes | Memory, bytes | Verdict |
|---|--:|--:|---|
| Shorter rows | about 40 (estimated) | 10 | The key, index and filter of a row alone take 11 |
| No locator: rows keyed by 16 bits of the group's hash and then the peer | 34 | 1.5, for filters | Prototyped on the real engine with 2 million rows. An arrival needs 128 lookups per shard of the fleet, which took 0.23 to 0.34 ms. Joins would wait for a read, and removals need tombstones that no compaction can prove dead |
| An index by peer on disk | | 0 | A split leaves it in one half. Not built |
| **Pages of up to 64 members, and locators in 1,024 records** | 28 to 34 | 9 | Chosen. Measured with 1 to 4 million, obsolete records included |

**The memory target is missed.** The locator is what makes a compaction exact and spares every other call a read. Locators now count toward the size at which a shard splits.
A page that is not full is written once per retention period at most, and one that becomes half obsolete is restored and written again.
In the simulator's soak a membership takes 63 bytes, probably because its blocks have 256 bytes.

Idle callers stay in memory for the same reasons: rows keyed by peer do not survive a split, and half of the fleet's sends would wait for a read. Each takes 80 bytes, until two hours after its peer has left the directory.

The simulator found that a member which a short retention period had made dormant stayed so after the period was raised, and lost a message that was seconds old. The next send now reopens the hold.

## Faults of 0.1.0, repeated

`bench/long_life.py`, one run each, on real processes with their files in memory, at a load of 60 to 90 on 32 cores.

| Scenario | 0.1.0 | Now |
|---|---|---|
| A restart with 100 MiB on a disk of 200, having missed ten messages | Copies all, and fills the disk | Copies none of it |
| Sends fill that disk, and another program takes the last byte | Never recovers | All have room 1.0 s after the ack |
| One group fills a quota of 128 MiB on 5 nodes | All groups are refused | It is refused at 102 MiB; none of 5,120 other sends is. A purge frees it at once |
| The same on 8 nodes: copies in 90 s | 1,283 | **1,434** at first; then 4 |
| A copy of 1,000 MB is interrupted by SIGKILL | Starts again | 504 MB before and 538 after |
| Files at 1,000, 750, 500, 360, 100 and 0 MB of messages | Never shrink | 1,132, 1,092, 641, 525, 159 and 51 MB |
| A send to a roster of 40,000, before and after 2 million replacements | 2.3; 35 ms | 0.13; 0.09 ms. 139 MiB, and 56 after a restart of 0.6 s |
| A million deleted groups, each with an absent member | 741 MiB; a restart of 11 s | 208 MiB, and 36 after a restart of 0.24 s |
| Deleted names under a quota of 8 MiB | Full at 125,000 | No refusal in 500,000 |
| 20,000 and 200,000 grants of the admin role | 0.5; 33 s | 0.4; 6.5 s |

The endless copies had been believed fixed, because the simulated test had unequal disks. A host that had refused a group reported itself full from 60% of its quota, lost all its replicas, was then empty, and
received them again, because a move could fill 87%. A host is now full only from 75%, and a move stops at 67%.

## Open

- A million groups cost more CPU per send than a thousand: see [many-groups.md](many-groups.md).
- An ended membership that a live peer does not acknowledge stays in memory.
