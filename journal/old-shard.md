# An old shard

**Problem.** Stage 1 bounded the operations of large and old groups one by one. Nothing had run all shapes in one shard, so `bench/old_shard.py` does ([method](../docs/benchmarks.md#an-old-shard)).

## The benchmark's own failures

| Attempt | Result |
|---|---|
| Fill all shapes in parallel | The shard split, because both of its halves were busy |
| Store 1,500 sessions a second | It split again: a new session takes about 14 calls. It is now 900 a second, beside one busy group at a time |
| Delete 99,000 messages after their sealing | 400 deletions a second, because each reads a segment. Each message is now deleted right after its send |
| Reserve cores | Other programs still ran on them. The empty shard had a p99 of 10 to 35 ms, and slow-host handovers moved the primary all the time |

## Reads of the archive

Receipts and summaries restored every archived recipient of their group: through the log, into every replica's record, and back into rows afterwards (bugs 1107 and 1611).

| Option | Result |
|---|---|
| An index of the archive by sequence | Not built. It is a new layout, and the rows of earlier releases would still need the old path |
| Fold a scan of the rows into each answer | Not built. A wait polls, and each poll would read all rows |
| Use a scan only to choose whom to restore | Not built. A read would still write 40,000 recipients, and need space |
| **A view at the primary, which one scan fills and the entries keep current** | Built |

The rows of a group's former members are adjacent, so the scan takes 64 KiB per step. It accepts a row only for a locator that was archived at its start and has not been restored since, so neither a dead row nor a concurrent change counts twice. Locators that are left afterwards are restored, which already handles lost and unavailable rows.

A view holds up to 65,536 recipients. Beyond that, it narrows its range of sequences toward the requested one. For summaries it keeps the 64 largest holders and a bound of the others, and is read again once the 16th falls below that bound. It is dropped after one to two idle minutes.

## What the profiles showed

All from `perf` on the start, 9b7fa520, or on the first build with the view.

| Work | Cause | Change |
|---|---|---|
| A holder's `flush` and releases, 14% of a primary that sealed | Each added or removed copy summed all copies | Running sums |
| The search for a segment to erase, 8%, and the review of drops, 2% | Each draft visited all segments | An index of the marked segments; only those after the dropped index |
| Restores and summaries | A busy group has a span per join, and each recipient visited the spans of its range | Each span counts its adjacent predecessors, and a summary uses prefix sums |
| A trim | It rebuilt all spans although it dropped none | It tests each run of adjacent spans first |
| A review, four times a second | Two searches of the backlog per recipient | The progress clock excludes most. A large group's review after a leave waits 50 µs per recipient |
| Leaves of archived members | One restore per round trip to the disk | A pipeline's restores share a batch |
| Checkpoints, about half of a replica's event loop under the load | A busy record was encoded twice, each positional field twice, and the result copied twice. Each key was a pointer | One copy of a busy record, one pass, no copy on the event loop, and keys inline |

