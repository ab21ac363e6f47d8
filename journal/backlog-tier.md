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

The tier came in steps. The design and the first results below are of step 2, release 0.4.0, in which the replicas kept their rows. [Step 3](#step-3-dropping-the-rows) drops them, and says what it has replaced.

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
| 8 | A drain ends when its copies are released | `orphans.rs`, `holder/space.rs`, since step 3 |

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

## Step 3: dropping the rows

### The review of step 2's deletion paths

No path deleted a listed copy. Five were right only while the rows existed:

| Finding | Change |
|---|---|
| A copy that its holder denied was unlisted and released, even the last one. An unmounted volume or a delayed report would do | It stays listed until the segment has its target |
| A segment without placements was replaced by whatever rows existed | Only undropped rows replace a segment. Otherwise it is reported as missing after 10 s |
| A forced recovery of a backlog keeps the epoch, so the copies of a segment that it gave up had no quarantine | An orphan from before `loss_index` has one |
| The least number of copies followed the current configuration, which can shrink to two of five | It is the write quorum of the settings, within the host count |
| `--segment-copies 1` was harmless, and would have lowered the durability of an upgraded cluster | The count is at least the write quorum |

### Decisions

**`DropRows` has no argument.** It copies the progress of sealing, so it also drops the sealed part of a run. That happens at a run's end, every `seal_bytes`, and when the run is stuck.
A backlog of an earlier release is one run, and would otherwise need room for a whole second copy.

**Lost location rows are restored, not sealed again.** The plan was to seal again from index 0 after an accepted loss. That would list two segments with one message, and the newer location row could hide
the older one's other messages. Instead the primary adds each earlier segment again at a new index, from its list of extents. No data moves, and until then a read of its groups gives no gap.

**Evictable copies were deleted, not converted.** After the activation no process of 0.4.0 runs, so nobody evicts, and the flag is only part of a file name. Nothing is sealed before the activation.

**The copies reduce the capacity of the shards' storage, and are not part of its used bytes.** Otherwise a terabyte of segments would delay each compaction by a quarter of an hour.
A holder admits new segments up to 75%, repairs up to 94%, urgent repairs up to 100%, and a rewrite up to 64 MiB beyond. With one limit, a replaced disk of a full cluster could not take its copies back.

**A name's share counts at most the shard's rows.** A count of each group's dropped bytes would need a field per group. The bound costs nothing, but lets one name take 95% of a small cluster, up from 80%.

**A drain and a crowded disk use one message.** `Shed` asks for the release of copies, and the primary grants it where enough others are confirmed. A process that only restarts sends none.

**The controllers get a summary per shard**, and replicate only whether it has segments. A decommission waited up to 2 s for summaries that had seen the last departure. It now [asks the primaries](bugs/bug-901-decommission-counts-failed-holder.md).

### Wrong guesses

- Dropping was expected to free space by itself. On backups the dropped messages were still in memory, where they count as used and no compaction sees them. A cluster with a 1 MiB quota refused its 146th send instead of its 207th.
  Treating a scarce disk as one that refuses data changed nothing. Now `DropRows` causes a checkpoint on every replica.
- A run at 2 MiB/s took over four minutes for 270 MB on an idle cluster. The rate is now 64 MiB/s while the primary's process saves no send, and doubles with each quarter of a run that waits.
- Three new scripts passed with their mutants. In one, the reader got dropped rows before their compaction. In the others, a rebuild or the rewrites had ended before the fault.

### Results

**Replacing a replica** (measured, one run each): 8 nodes on loopback, 3 replicas, the default seal size, payloads of 64 KiB, at a load of 100 on 32 shared cores. The time runs from the kill until the substitute is complete.

| Retained, GB | Of that unsealed, MB | Copied, MB | Time, s |
|--:|--:|--:|--:|
| 0.5 | 498 | 498 | 6.5 |
| 1.3 | 0 | 0.8 | 1.6 |
| 1.9 | 524 | 525 | 7.3 |

The time follows the unsealed bytes and the link. At 100 Mbit/s a full run takes about a minute (calculated), so 10 s needs about 600 Mbit/s or a smaller `--seal-size`.

**A preloaded cluster** (measured, three alternating runs on 32 idle cores): `bench --nodes 16 --groups 2000 --rate 5000 --duration 15s --absent-member`, without and with `--preload-backlog 1500MB --seal-size 32MiB`.
The nodes' CPU per delivery is 180 to 182 µs without and 186 to 192 µs with about 690 segments, and both have 8 shards. No segment was sealed or repaired during the load, and the p99 was not recorded.
The young cluster ran commit 91a574e9, and the preloaded one 5866f257, which adds only namespaces.

**Durability** (extrapolated by `bench/durability.py`) with a day of the peak retained. Detection takes 8.4 s and a replica is copied at 10.8 MB/s, both simulated at 100 Mbit/s. A repair takes 5 s, which is calculated from its ordered rate.

| Departures a second | Destroyed disks | Outages a year: 5 copies; 6 | Losses a year: 5 copies; 6 | Repair, kbit/s per peer: 5 copies; 6 |
|--:|--:|--:|--:|--:|
| 25 | 10% | 0.26; 0.11 | 0.00002; 0.00002 | 350; 412 |
| 25 | 100% | 0.42; 0.11 | 0.57; 0.26 | 710; 852 |
| 50 | 10% | 8.3; 3.6 | 0.0003; 0.0003 | 700; 825 |
| 50 | 100% | 13; 3.6 | 16; 5.9 | 1,422; 1,702 |

With the measured 1.6 s and 92 MB/s of the table above, the first row has 0.009 outages. If the repairs after the loss of one of three sites take 60 s, churn makes 0.3 segments unreadable, or 0.005 with six copies. At 300 s the counts are 37 and 2.7.

**Checks.** The simulator's audit now also demands a segment for every retained message without a row, and that a drained peer has no listed copy. It catches 25 mutants, at least one for each invariant.
The check of table changes in invariant 7 still has none. One black-box run each on 2, 3, 5 and 9 hosts sealed 12 to 81 runs under kills, reboots, partitions, quotas and flipped bits, and all but the first
also under old, empty and full disks and drains. Only one of them had a split. Backlogs of 525 MiB from 0.1.0, 0.2.0 and 0.3.0 are sealed at the default size in `tests/upgrades/test_sealed_backlogs.py`.

### Limits

- In one of 36 runs of the upgrade from 0.4.0, a node still had over 7 of 24 MiB of rows two minutes after the activation. Replicas had moved during the restarts. The cause is unknown.
- A forced recovery that undoes a rewrite finds the older segments deleted. It [salvages their messages](bugs/bug-902-recovery-across-a-rewrite.md) from the quarantined rewrite.
- `critical_sites` ignores segments.
- Location rows split no shard. They take about 33 MB per shard and day of the peak, so years of history lengthen a replica's copy.
- The quarantine's clock is in the holder's memory, so a restart starts it again. A review costs time in proportion to the table, about 900 segments per shard and day.
