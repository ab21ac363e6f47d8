# Immutable segments instead of a B-tree

## Problem

Release 0.1.0 kept backlogs, idempotency keys and groups in redb. With real processes:

- A flipped bit in a stored key hid the row, so a keyed retry was saved twice (sequence 401 instead of 1). redb verifies pages
  only at the open, and a checksum inside a value cannot vouch for a row that is not found.
- Any damage set the whole store aside. One flipped bit on each replica lost shards of which every message had good copies.
- A deleted directory went unnoticed, and one `EIO` at the start counted as damage.
- The open read everything, the file never shrank, and keys held a copy ID, so a returning replica downloaded its whole backlog.
- Nothing bounded the memory while a checkpoint lagged: up to 858 MiB.

## Options

| Option | Verdict |
|---|---|
| Keep redb, and chain each row to its successor so that absence is provable | Each write also rewrites a neighbor. Damage to an inner page still costs an unknown range, and the file still never shrinks. Not built |
| fjall 3 | Has compaction filters, but its own threads and no file abstraction, so the simulator could not run it. Its default memtable and cache, 96 MiB, exceed a node's budget. Read, not run |
| raft-engine | Keeps every record's location in memory. Read, not run |
| Segments that expire whole | One owed message holds a file. In the benchmark below, no segment would ever go |
| Leveled segments | Fewer blocks per lookup, but every byte is rewritten once per level, and "the rows after log index N" is in every file. Not built |
| **Segments in time order, merged only while small, rewritten when sparse** | Chosen |

A row is a fact: a key, the index of the entry that wrote it, and a value. Nothing deletes it; a compaction asks the shard's
state whether it is live. So what a replica lacks is a rectangle of keys and indexes, whether it is new, was away or has lost
a block, and one mechanism repairs all three.

## Measured

2 GB of 346-byte messages in 10,000 groups with Zipf traffic, with `measure_backlog`. The 0.1.0 column is the same load on that
release's storage crate, in its blocks of up to 64 messages. Three alternating runs on a busy, shared 32-core virtual machine, with
a warm page cache.

| | 0.1.0 | Segments |
|---|---|---|
| Write, s | 90; 82; 80 | 16; 28; 19 |
| CPU per message, compactions included, µs | 8.9; 8.6; 8.5 | 2.7; 3.3; 3.3 |
| Files, MB | 3,158 | 2,094 |
| Files after half has expired; after 99% | 3,179; 3,179 | 1,058; 20 |
| Open, ms | 4,257; 3,393; 3,710 | 8; 10; 8 |
| Absent key, µs | 16; 12; 16 | 107; 21; 110 |
| A group's first 255 messages, µs | 140; 133; 157 | 1,700; 1,200; 1,500 |
| Read everything for a copy, s | 2.0; 1.8; 2.3 | 7.2; 6.1; 7.8 |
| Read the last 1,000 messages for a returning replica, ms | everything | 9; 11; 9 |

Reads are slower. A lookup includes two thread wake-ups, and a quiet group's messages lie in one block of each segment. In
exchange the data thread no longer waits for any of them. The 0.1.0 reads return undecoded blocks, which flatters them.

With real processes on the same machine, one run each:

| Case | Result |
|---|---|
| Restart after SIGKILL with a 2 GB backlog, having missed 20.0 MB | Ready in 0.36 s; 20.2 MB received |
| Three nodes on 200 MiB file systems, filled by sends, and then to the last byte by another program | Sends succeed 3 s after the member starts to read; files fall to 25 MiB |
| 16 nodes at 5,000 sends/s with every message retained, by `perf` | The engine's threads take 2.4% of all CPU time, and the log threads 14.8% |

The log threads' time is the kernel's: context switches 3.2% and the virtual disk's doorbell 2.6%, against 0.23% for copies and
0.23% for checksums and parity. So only fewer syncs lower it. The machine was too busy to compare whole runs: the retained load
cost 42 and 52 µs per delivery, and the plain one 60.

A staging step of 256 groups or 1 MiB took 2.1 ms of the data thread at the median and 5.4 ms at p90, not the guessed fraction of
a millisecond. With 64 groups or 128 KiB it takes 0.45 and 1.0 ms (wall time, one run each, at a load average above 50).

## Decisions, and wrong guesses

- **Parity as well as replicas.** The first plan repaired everything from other replicas. But the log is shared by a node's shards,
  so one flipped bit in each node's log leaves no intact log. And different bits of one small group fall into overlapping blocks
  on all replicas. One XOR stripe per block costs 0.8%, takes 30 lines, and the checksum locates the stripe to correct.
- **"Only committed rows become durable" was dropped.** A checkpoint would wait for a shard that cannot commit. Instead a
  snapshot discards the rows after the replica's stable index.
- **Liveness needs commits too.** An acknowledgment that is applied, but never commits, would let a compaction drop a message that
  is owed again. A rewrite therefore takes effect only after its classifications are committed.
- **A compaction does not wait for a checkpoint.** Installing it with the next checkpoint was simpler, but on a full disk that
  checkpoint waits for the space.
- **One storage thread was not enough.** A test with a blocked sync showed reads waiting behind it. Each write of up to 1 MiB now
  runs on a thread of its own while the engine serves reads.
- **The scrub's pause hid new segments.** Its first pass ended before the first checkpoint, and the next came 60 s later.
- **Imported rows cannot all have index 1.** A replica that was behind at the upgrade would never ask for them. They have their
  copy's last index.
- Range reads and copying rows at a split were built for rows keyed by peer, and deleted when the shard's state did not need them.
- The storage in memory runs the real engine on files in memory, so the simulator's flipped bits and lost writes hit real bytes.

## A node with one busy shard

`perf` on `listcast bench --nodes 64 --shards 1 --groups 8000 --rate 1250`, one run each on a busy machine. The log thread is 25 to 30% of
the primary's CPU time and 46% of a backup's, over nine tenths of it in the kernel, at 2.1 to 2.7 syncs per send. The storage
crate's own functions are 1.3% of the primary.

The primary was also the controllers' leader, and planned a batch at every wake-up. Flushing the controller only for an input, a
timeout or a sync took the data thread's user time from 11,194 to 8,781 samples. The node's total did not fall in that run, which had a
third more syncs.
