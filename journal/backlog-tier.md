# The backlog tier: shards order, sealed segments store

## Problem

After ten minutes of 2% churn a minute, 73% of new messages are retained for departed members. A day of that is 15.8 TB in the reference fleet (calculated). A shard splits at 500,000 retained
messages so that a replica can be copied in time, which gives 55,000 shards whose sends share no datagram or sync. A group never splits, so 1,425 shards still exceed 1 GiB, and they cause nearly all
of the 3,300 calculated backlog outages a year.

## Options

All figures are calculated, for 25 departures a second, of which a tenth destroy the disk.

| Layout | Disk, TB | Repair, kbit/s per peer | Outages a year |
|---|--:|--:|--:|
| Splits | 86 | 736 | 3,300 |
| No splits | 95 | 627 | 128,000 |
| Sealed segments, 3 copies | 58 | 228 | 14,000 |
| **Sealed segments, 5 copies** | 91 | 349 | 0.17 |
| Erasure coding, 16 of 48 | 40 | 266 | 0.09 |

Erasure coding needs 48 hosts, so small clusters would still need copies. An object store cannot be the default of a peer-to-peer product, but fits behind `SegmentStore` later.
Sorting 512 MiB by group before cutting it into segments needs 14 times fewer reads for a returning member than segments in time order.

The tier comes in steps. **This entry describes step 2: segments exist and are maintained, but the replicas keep their rows.** Step 3 drops the sealed rows, and is what ends the splits.

## Design

### Holders (`crates/holder`)

A holder keeps opaque bytes, and imports no group type. A segment is stored and transferred as blocks of 16 KiB, each with a checksum that is seeded by the segment's ID and the block's number, and a parity stripe.
Whoever receives a block verifies it. So an answer needs no request ID, a pull can take each block from another source, and the extents need no checksum of their own.

| Name | Contents |
|---|---|
| `UniqueId` | Shard, a committed log position of the issuing primary's epoch, and a counter |
| `SegmentId` | A `UniqueId` and the data's length |
| `CopyId` | A `SegmentId`, the placement's `UniqueId`, and whether the copy is evictable. It is the file's name, so a holder has no other state on its disk |

A primary repeats an *order* every second, and a holder drops one that has not been repeated for 8 s. It runs one pull at a time, at the ordered rate, with 1 MiB in flight.
If it has the segment intact, it adds a hard link. It reports all its copies at start, at doubling intervals, and then hourly.

### The shard's state (`state/segments.rs`, `state/extents.rs`)

- The header has `sealed_index`, the open run (`last_index`, `next_key`), the bytes saved since the last run, and `loss_index`.
- A segment's record has its ID, the *region* of rows that it was built from (keys and log indexes), the offset of its list of extents, and its placements. The index of the entry that added it names it within the shard.
- A location row has the extent's group and **last** sequence as its key, so one lookup from the first missing sequence finds it. Its log index is its segment's, so it is live exactly while that is listed.
- An extent has the raw row values of consecutive messages of one group, within one lookup prefix. It therefore never spans a skip.
- A segment ends at a sixteenth of `seal_bytes`, at 32 MiB, or when its list has 64 KiB. The list travels in one entry ahead of later sends, so its bytes are limited, and not its length.
- A record's key has the first hash that the segment shares with the shard. A split rewrites no record of the lower half, and deletes none.

### The primary (`service/segments/`)

`sealing.rs` logs `StartRun`, waits until that is committed and checkpointed, and builds one segment per host at a time in memory. A scan of the storage covers only some log indexes at once, so `row_scan.rs` merges bands.
One holder pulls from the primary at 2 MiB/s, doubled for each further run that waits. The others pull from that one. The rate needs no measurement of the write rate, because a backlog of unsealed bytes raises it.

`copies.rs` reviews every segment once a second. A copy is intact, expected, damaged, silent, down or gone. Expected copies, whose live holder has yet to answer, prevent a repair but never justify a release, so a failover starts no repair.
Up to three copies of absent holders stay listed, and count again on return. `expiry.rs` remembers one random retained message per segment, and reads the list again only once that is dropped.

`reads.rs` completes any read of one group's message rows before its caller sees the result, under the same read ID. Fetches, repairs and pages did not change, and neither did `is_row_lost`.

## Invariants

| # | Invariant | Where |
|---|---|---|
| 1 | `AddSegment` needs a scan without holes, and durable copies on the target number of hosts or, if no further host takes one, on a write quorum | `sealing.rs` |
| 2 | No ID is reused. A readmitted copy has a new ID, and its bytes go with the last one | `issue_id`, `Operation::Link` |
| 3 | Only the log changes the table, and a release waits for a commit of its epoch | `orphans.rs` |
| 4 | An ID that is neither listed nor ordered is released, unless its segment lacks copies. Every descendant of the placing shard must release it. Silence releases nothing | `orphans.rs`, `holder/releases.rs` |
| 5 | An ID whose position is not in this log, or that precedes an accepted loss, is kept for seven retention periods | `orphans.rs` |
| 6 | A copy counts only once its holder's current process has confirmed it | `copies.rs` |
| 7 | A result stays complete only if both lookups were complete, the table did not change during the second, and every needed extent was read | `reads.rs` |
| 8 | A drain ends when its copies are released | **Not built.** A draining holder's copies are replaced, but the drain does not wait |

## Decisions of step 2

**Which shards seal.** Only one with 512 MiB of unsealed retained messages, and only if a storage host has no replica of it. Otherwise the copies would land beside the rows, and double the writes for nothing.
The simulator lowers the second condition, so that clusters of two, three and five hosts run the same code.

**A copy never costs a send.** Refusing copies on a disk that is three quarters full is not enough: copies that fitted earlier would take the room of later rows. So every copy of this step is *evictable*.
A holder admits one up to half of the disk, and deletes them from two thirds on. The shards' storage counts their bytes as free space, so its decisions about sends, copies and moves are what they were.

**A segment without a usable copy is built again from its region's rows**, through `AddSegment` with `replaced`. Merely removing it would leave rows below `sealed_index` that are in no segment, and step 3 would drop them.
That is wrong once an operator has given up rows, because the segment may then be their only copy. `RecordLoss` sets `loss_index`, and an earlier segment is replaced only if all its holders have answered that they cannot supply it.

**What this step does not give.** The expectation was that a sealed backlog stays readable through today's outages. That holds for lost blocks of messages, and is tested. It does not hold for a new replica whose sources all fail
during its copy, because its hole has the location rows too. Finding extents through the segments' own lists would cover that case, but step 3 makes such copies short, so it was not built.

## Results

**Latency of sends** (simulated, one run each): 12 storage hosts at 100 Mbit/s, 250 sends of 2,000 bytes a second for 80 s, runs of 16 MiB.

| Pulls | p50, ms | p99, ms | Maximum, ms |
|---|--:|--:|--:|
| No sealing | 3.09 | 3.8 | 6.0 |
| Requests of 256 KiB | 3.10 | 23.0 | 28.9 |
| **Requests of 8 ms at the order's rate** | 3.11 | 4.4 | 7.6 |
| The same, and 35 repairs after three holders are killed | 3.11 | 4.4 | 8.4 |

The guess that a low mean rate and the lowest lane suffice was wrong. The source sends a request's blocks in one burst, and the queue in front of its uplink knows no lanes.
`Lane::Backlog` might let ordinary repairs yield further. It has not been tried.

**CPU of a repair** (measured, real nodes on loopback with an MTU of 1,500, on a shared machine whose load was 80 to 110 on 32 cores): 5.1, 5.8 and 6.3 ms per MB for all processes, in three repairs of 135 MB in
segments of 8 MiB. **That misses the target of 3 ms.** With segments of 2.5 MiB and a profiler attached, it was 9 to 11 ms. That profile is flat: 23% is wake-ups and context switches, 18% is the holders' disk threads,
about 9% is the cipher, 3.5% is copying and 1% is checksums. A measurement on an idle machine comes first, and then fewer wake-ups per chunk.

**Checks.** Two in five simulator seeds seal, with blocks of 256 bytes. `testing/sim/src/segments.rs` checks at every step that each listed copy was durable and has not been deleted, compares the primaries' rows with
their segments every 3 s, and at the end demands the target of copies and no orphan. It catches 14 mutants, at least one for each of the invariants 1 to 7. The check of table changes in invariant 7 has none, because no
row is dropped yet. `tests/durability/test_sealed_segments.py` and one black-box run use real nodes.

The simulator found two bugs, both of liveness:

- A repair from sources that were all damaged failed, and each failure was charged to the receiving holder. Soon every holder counted as refusing, so the segment could not be built again either. Such a failure is now charged to the segment.
- With more copies configured than there are hosts, an unlisted copy on a host that already had one was kept as a spare for ever.

## What step 3 must do

No stored type needs to change, apart from one appended variant of `SegmentEntry` and one field of `Sealing`.

1. **Make the copies required.** Order with `is_evictable: false`, count only such copies, and unlist an evictable one when its holder has the required one. Existing copies convert by hard links, without a transfer.
   A required copy is no longer free space for the shards' storage, but it must count toward `--disk-quota`, which today covers only `shards/` and evictable copies.
2. **Drop rows.** Add `dropped_index`, raised by a new entry to at most `sealed_index` once every segment up to it has its target of confirmed required copies. `is_row_live` then rejects a message row up to that index
   unless it has a compact key. Raise `loss_index` with it, which ends rebuilding from rows. Before the first drop, a shard with `loss_index > 0` must seal again from index 0: location rows may have been given up with their messages kept.
3. **Never give up by itself.** Today a placement that its holder denies is unlisted, and a segment without placements is replaced from whatever rows exist. Without rows, that needs a forced recovery.
   So the primary must report such a segment to the controllers like a hole that no holder supplies. `status`, `shard recover` and the check of a decommission then need each shard's lowest copy count.
4. **Drains.** Unlist a draining holder's copy once the segment has its target, and let `get_drain_progress` wait for an empty holder. `PeerState::Draining` also marks a process that merely stops, whose copies should stay.
5. **Rewrites.** `AddSegment` already takes several `replaced` segments. The draft needs extents of segments as a second source besides `RowScan`, and `expiry.rs` the live fraction, for which it must read the lists periodically.
6. **Space.** `estimate_stored_bytes` and a name's share must leave out the sealed bytes. Then delete `MAX_BACKLOG_COUNT`, the extra replica, the deferred copy and `NEEDS_HOST_WITHOUT_REPLICA`.
7. **Reads.** The fallback reads up to 256 KiB of extents per result, one lookup prefix at a time. As the usual path it needs read-ahead across prefixes. Direct reads (step 4) can use `RangeReader` in the member, with a third `Role`; holders now answer only storage peers.
8. **Backup.** A pin has to defer only `hold_release`. A restored holder's files are adopted as spare copies whatever its identity, because a report of an unlisted copy of a listed segment leads to a link.

Known limits: the quarantine's clock is in the holder's memory, so a restart starts it again. A review costs time in proportion to the table, about 900 segments per shard and day.
The two settings are fixed by `init`, so an upgraded cluster has the defaults. The directory counts hosts only up to five or `replica_count`, so a higher `segment_copy_count` that the hosts cannot meet shows every segment as under-replicated.
