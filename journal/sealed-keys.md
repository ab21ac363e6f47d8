# Idempotency keys in sealed segments

## Problem

The manual recommends a key on every send. At 500,000 sends a second, each of 512 shards then has 84 million keys after a day. At 38 bytes a row, that is 3.2 GB per replica and 126 MB of Bloom filters in its memory,
and a copy at 10.8 MB/s takes five minutes. Splitting for keys would give 4,096 shards. All of these figures are calculated.

## Roofline

To say "new" without a holder, a replica needs log2(1/p) bits per key for a share p of wrong guesses: 10 bits, or 105 MB per shard, at one in 1,000. To answer a retry, it needs the whole hash, the sequence and the digest, about 14 bytes.

## Options

None but the last was built.

| Option | Per replica | Why not |
|---|--:|---|
| A shorter key period | Any | It weakens the promise |
| Shorter rows | 1.2 GB | Still two minutes per copy |
| A row with a fingerprint for each key | 0.9 GB | A row costs 11 bytes by itself |
| One filter per segment, in the primary's memory | 0.19 GB | A filter spans groups, so a split would leave it with one half. A new primary must load all of them first |
| Runs of their own for keys | 0.3 GB | A second progress, expiry, rewrite and salvage |
| **Keys as extents of the same runs, with a row of fingerprints per extent** | 0.28 GB | |

## Design

A run packs the unexpired key rows of a group into *buckets*: up to 256 keys whose hashes start with the same hexadecimal digits. A bucket is an extent, so placement, repair, rewrites, splits and forced recoveries needed almost no change.
Its element of the segment's list has three bytes of each hash, and every replica stores them in a *fingerprint row*. That row's key is the group, the number of digits, the digits, and the run's *slot*.
So one lookup returns a bucket's rows of 256 runs. Each group records the slots and the numbers of digits that it has.

A keyed send looks up its key's row as before. If that is absent or dropped, and the group has sealed keys, it looks up the fingerprints. It asks a holder only if one matches.
With 64 runs a day and at most 256 keys per bucket, that happens to at most one new key in 1,000, and to one in 13,000 in a group with 20 keys per run (calculated).

| Invariant | Mutants |
|---|---|
| A key is absent only if its row and all fingerprint rows were read completely, the table did not change, no accepted loss may have taken one, and every matching bucket was read | 4 |
| No two buckets have one row key: each run has its own slot, and a segment ends between buckets | 2 |
| A group's slots include every bucket with an unexpired key | 1 |
| A segment stays, and a rewrite keeps a bucket, while one of its keys is unexpired | 2 |

`testing/sim/tests/scripted/sealed_keys.rs` catches all nine. Random seeds use buckets of two keys and fingerprints of four bits. A segment that is built again from its rows also takes a new slot, which has no mutant.

## Results

Measured with `measure_tier DIRECTORY 6000 300000 10 SEAL_MIB keys`, one run each, on a busy shared machine. Every send has a key and is retained, and every sequence was right.
Runs of 4 MiB make sealing far more frequent than the default does.

| | Nothing sealed | Runs of 4 MiB |
|---|--:|--:|
| Rows per replica, MB, with the messages | 24.0 | 8.6 |
| New keys that waited for a holder, of 100,000 | 0 | 1 |
| A new key: p50, ms | 1.12 | 1.40 |
| The retry of a random earlier key: p50, ms | 1.05 | 1.69 |
| CPU per send of all eight nodes, µs: the first 300,000; the next 100,000 | 53; 39 | 74; 80 |

So a keyed send costs more CPU time once its group has sealed keys. The last row includes the sealing of messages and keys, and we did not separate that from the second lookup. A day's keys were not run.

## Limits

- A lookup reads one row per run that has keys of its bucket, so its cost grows with the period: 64 rows for a day at the peak, and 23,000 for a year.
- The list of a segment may now have 256 KiB of fingerprints, and one entry replicates it ahead of later sends.
- Up to 512 MiB of keys wait for a run, as messages do.
- Keys from before format 3, and those that a run of release 0.4.0 has passed, stay in their rows until they expire.
