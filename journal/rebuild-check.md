# The independent check of the rebuilt data path

## Problem

Consensus, replication, the store, the shard's state, delivery, the transport, the node and the clients were all replaced after bfec22c.
A model that wrote none of them checked the result by reading, by probes on real processes, and with fresh seeds.

## Promises without a black-box check

| Promise | Now |
|---|---|
| Conditional sends, history pages, a compact group's state and last values | Checked, each with planted violations |
| Shared subscriptions | Up to four workers come and go. The history has them as one subscription, so the existing checks apply |
| An upgrade with a backlog and a lagging replica | `--initial-binary` and the fault `upgrade`. The count of `joined` and `left` is skipped, because 0.1.0 has no event IDs |
| Delay, duplication, reordering, power loss | Only on separate machines |
| Admin changes, receipts, lists, removals of keys | Only in the simulator |
| Purges, a group's own retention, `long_absence`, drains, decommissions | In neither seeded checker, only in scripted tests. **Five of the findings below were there** |

## Findings

| Fault | Found by | Fixed in |
|---|---|---|
| Any peer could create a deleted name again, and then read, purge or expire what the closed group still owed | Reading | 563c9be |
| A group's `retention_ms` never applied to a live subscriber | Reading | 8aedce0 |
| A hung application lost an ended membership without `long_absence`, because a socket buffer counted as read | Reading | 2e34d1a |
| A group that moved between shared subscribers skipped saved messages, which the next ack deleted | The new black-box workload, in 4 of 19 runs | 3765508 |
| Decommissioning the five live holders of a backlog took 0.4 s, and 910 of 90,000 messages arrived | Reading | be489dd |
| Log files that were truncated under running nodes went unnoticed, and 0 of 12,000 messages arrived after a restart | A variant of a known fault | 1429f08 |
| With `--replicas 1`, two successful drains left the controllers one log of three | A variant of a known fault | ed7dcd2 |
| A purge ignored its request body | A variant of a known fault | 8aa28df |
| No leader for ever, if only a restarted voter knew that a joint change had ended | Simulator | be489dd |
| An epoch was used twice after `--accept-data-loss` | Controller seeds | 7c8cb19 |
| A link stalled after its MTU dropped | Simulator, and already by its author | 0f921d7 |
| Lost blocks on one disk blocked a shard, if they held uncommitted rows | Simulator, 3 of 108,000 seeds | 805cd57, except with two replicas |
| The simulator's checker demanded the messages of a membership that had rightly been dropped | Simulator | 1d5f670 |

Wrong guesses: a compaction that a diverged log confirms (the store guards it), a stale shared lookup of an idempotency key, and two clusters
after a rolling upgrade, which the changelog forbids. Four such upgrades lost nothing, nor did eight SIGKILLs during a conversion (measured).

Two black-box failures were errors of the new workload: it did not probe its new groups after the faults, and it rejected the documented
refusal of an ack before the admission.

## The known faults, with other inputs

One run each on real processes (measured).

| Input | bfec22c | After the rebuild |
|---|---|---|
| Stop 8 nodes 2.5 s apart, and delete the last two disks | 0 of 400 messages | 400, but only after `cluster recover`, as documented |
| Lose the largest of three sites with 4/2/1 nodes | 0 of 16 sends | 16 |
| EIO from the 1st to the 9th `fdatasync` of a start | 4 stores set aside, 0 of 400 | None, 400 |
| Retain 10 MB/s for 60 s under `RLIMIT_DATA` of 400 MiB, on two cores with 10 or 24 busy loops | One node aborts, then all five at their start. With 4 busy loops it passes | At most 76 MiB; every message arrives |
| `listen` into a pipe that is closed unread | All 60 acknowledged | None, also with a socket pair |
| Another server on a stopped node's port | The commands send the token | They do not |
| A session counter repeated for a leave, a deletion or another payload | Success | Refused |
| A misspelled field or query parameter | Ignored | Refused |
| Revoke with the `api.token` of a node without storage | Success | `forbidden`, for a decommission, a drain, a recovery and the settings too |

## Changed tests

Every replaced test was compared with its predecessor. These demand less than before:

- Overload: 70% goodput with 1,000 senders, instead of 90% with one.
- A message that was received once need not be repeated after its membership has been over for seven retention periods. A peer that reads nothing
  for that long need not get it at all, and the simulator does not check that `long_absence` comes instead.
- The controllers' fault seeds skip a disk fault that would hit the last fault-free voter. In exchange, every seed must settle.
- Two lower bounds of the scale tests: fetches from 1 to 0, and idle datagrams from 1 to 0.5 a second.
- The test of flipped bits damages only the first occurrence of a pattern in a file. A later one can be the parity, and the two flips then cancel.
  That is an uncorrectable block on every replica at once, which the test was not meant to inject.

[What was restored](seeded-lifecycle.md#weakened-tests).

## Runs at d4ab7a2

The runs on other machines used 7a166ad, which differs in one test file. The later fixes d95045b and a177012 were not checked.

| Run | Result (measured) |
|---|---|
| Mutants | 58 of 58 caught |
| Black-box, one machine: every fault, disk faults, two upgrades from bfec22c, up to 80 nodes | 11 of 11 pass, with 2.2 million messages and 16.7 million deliveries |
| Black-box, five machines: delay, loss, duplication, reordering, partitions, a slow disk, power loss of one and of all | 163,736 messages. Fails with `--clock-error 100ms` and passes with `250ms`. Two clocks were about 175 ms apart: the shortest delivery took 179 ms one way and -172 ms the other |
| Simulator, 181,448 fresh seeds | 6 fail, all for lack of progress |
| Controllers, 15,000 fresh seeds | 2 fail, neither with a fork |

Not run: steps of the wall clock on real processes, the fuzzers and the model check.
Not read: the Python and TypeScript clients and their tests, and part of the transport.

## Open

`listcast-sim replay SEED` shows these at d4ab7a2.

| Seeds | Failure | Rate |
|---|---|---|
| 35401785, 36000678, 36215045, 36218469 | With two replicas, one faulty disk leaves a hole that nobody fills | 4 of 100,000 at aced39b |
| 38109187, 39003236, 39025117, 39112032, 39118902 | With two replicas, "a part of its backlog is on no live peer", as in the first row | 5 of 181,448 |
| 33403328, only at fa37467 | `overloaded` from an idle cluster, 6 s after heavy loss. 9299736 [fixed it](seeded-lifecycle.md#seed-33403328) | 1 of 108,000 |

The first two rows are [fixed](replication.md#entries-that-committed-without-their-rows). Five of 28,000 seeds of `reconfiguration_faults` also failed, and are [fixed](process-voters.md#two-outages-after-several-disk-faults).

Two more were fixed after the check, each with a test. In seed 35300982, the halves of a split inherited a short target but not the
parent's entry among the shards to review, so they never got the replicas that their activation needed. In seed 239, a reachability
check that began during a fault declared isolation after calls had succeeded again. Seed 38510580 had the same symptom, and passes too. The independent
check did not cover these two fixes; 4,000 fresh seeds pass with them.
