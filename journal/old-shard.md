# An old shard

**Problem.** Earlier fixes bounded the operations of large and old groups one by one. Nothing had run all shapes in one shard, so `bench/old_shard.py` does ([method](../docs/benchmarks.md#an-old-shard)).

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

## Figures

Measured, with **one** run of the start and two afterwards instead of three each, at load averages of 100 to 400 on 32 cores. A run took 13 minutes. The runs overlapped only in part, and the load changed from minute to minute, so only large differences mean anything. No change was measured by itself. The later build lacks the shared restores of a pipeline and the sessions' vector.

| Phase | Start: p50 and p99 in ms, CPU %, MiB | Afterwards |
|---|---|---|
| Filling | 19, 3,803, 39, 420; in 581 s | 16, 242, 31, 415; in 442 s |
| Without load | 2.7, 8.7, 19, 390 | 3.5, 18, 13, 369 |
| Load | 1,318, 11,021, 57, 701; half of it skipped | 68, 1,744, 35, 480; 1% skipped |
| Receipts and `show` | 4,366, 9,200, 61, 656; refused, and 9.3 s | 96, 517, 44, 494; 6.9 s and 0.3 s |
| Restart | 8.9, 224, 61, 540; ready in 1.6 s | 59, 1,120, 34, 484; ready in 7.2 s |
| Failover | 926, 9,032, 44, 680; ready in 1.9 s | 192, 4,748, 30, 484; ready in 3.8 s |
| Purge | 37, 286, 74, 486 | 23, 272, 37, 483 |
| Drain | 39, 747, 61, 567; in 71 s | 25, 578, 38, 533; in 27 s |
| End of the leases | 24, 546, 76, 518 | 55, 497, 51, 487 |
| Expiry of messages | 14, 286, 65, 448 | 26, 496, 48, 453 |
| Expiry of sessions | 56, 952, 59, 446; in 77 s | 76, 3,095, 30, 556; in 119 s |

The second run afterwards had a p99 of 9.5 ms without load, 1,100 in the restart (5.9 s), 4,894 in the failover, 330 in the purge, 632 in the drain, 700 at the end of the leases and 669 in the expiry of messages. It was stopped there.
Seconds after its load began, a replica was marked down, and **sends waited for 16 s** while a snapshot was sent. Memory peaked at 647 MiB. The probable cause is [bug 1125](bugs/bug-1125-failover-waits-for-snapshot.md).

The restarts were slower afterwards, and that is not explained. With only 400,000 keys, a restart took 1.4 s before and 0.8 s afterwards.
A build with only the first half of the changes had a worse run. A stall had its primary marked down during a handover, and sends then waited for 32 s while a snapshot was sent. The start's first run ended with a message that was not delivered within 30 s.

### Memory

Measured on one node that has 32 MiB when it is empty. The guide's formula had only the memberships and the callers (bug 1119).

| Shape | Peak MiB, with a restart | The corrected formula |
|---|--:|--:|
| 300,000 groups of one | 312 | 260 |
| 3,000,000 groups of one | 1,942 | 1,882 |
| 400,000 leased keys | 202 | 233 |
| 198,000 deleted messages | 111 | 137 |
| 50,000 sessions with two filters | 155 | 182 |

Inline keys took the restarted node with leased keys from 177 to 138 MiB. A session's groups were a B-tree node of about 630 bytes, and are a vector of 56 per group (calculated). Only the groups were measured at ten times the size, and none under a memory limit.

### Limits

`bench/test_limits.py` runs these at their values: members, admins, keys, a compact group's messages, deleted messages, past memberships, the name, the page of members, the groups of an unread count and of `flush_acks`, cursors, tokens and namespaces. All worked. The limits of connections, MQTT, devices, peers, sites and shards were not run.

## What stands in the way

- A checkpoint encoded each changed group whole, for an estimated 80 ms. Keys and deleted messages are now stored in [parts](group-parts.md), but the members and the locators are not.
- A snapshot for a new replica has the same records, and 300,000 records of devices.
- A review, a check of the reconciler, a summary and a purge still visit all of a group's recipients in memory in one step.
- A deletion visits every segment's region, and a generation's end and the start of a view visit every locator.
- A call waits behind its peer's earlier read of the same group, so an admin that asks for old receipts delays its own joins by the scan.
