# What the black-box test can prove from a history

## Problem

The test sees only calls, answers and events. Many outcomes are unknown, operations overlap, and on separate machines the
clocks differ. It must report no correct execution, yet catch a single lost message.

## Options

- **A linearizability search** is exponential in the unknown operations, and a run of three minutes with partitions has
  70,000 of them (measured). Not built.
- **Bounds from sequences.** Every answer names a position in the group's order, so each peer gets two sets: the
  sequences that it must receive in every execution, and those that it may receive in some. Chosen. In runs without
  replaced peers, 84% to 99.9% of the deliveries were in the first set (measured; redeliveries count against it).
  A history of 800,000 deliveries is checked in 3 s of CPU (measured).

An unknown leave could take effect at any later time, which would excuse every later loss in that group. The promise that
an unknown operation never follows a later one of its caller ends that window at the caller's next saved send.

To know when everything is delivered, the first idea was a final marker message in each group. It would repair a lost last
message and so hide it, and a new subscription would too. So the clients stop sending and resubscribing, and `run` repeats
the check until nothing is missing.

## Reports that were errors of the specification

Three kinds of report came from behaviour that the documents had left open. In none did an application miss a message that
it had not acknowledged. Each now has a sentence in `docs/api.md`, and the check allows that case only.

1. An ack that is ahead of the current subscription moves the subscription past the acknowledged messages, with no notice.
2. A cursor inside a membership that has ended and is fully acknowledged gets no `acknowledged` gap for that membership. An
   exact notice would need a record of every former member forever. An application that restores an old copy of its cursors
   therefore learns of the rollback only for its current memberships.
3. A repeated leave returns `last_sequence` 0 once the shard has dropped the record of the former member. The check had read
   that as "receives nothing at all". The first correction allowed it only after a retention period, which a run with a
   retention of 8 s refuted: a deleted group drops the record at the next tick.

## Does it catch real bugs?

A build of the node with two planted bugs (a session retry is applied again; a leave drops what is still owed) failed a run
of 30 s with `Idempotency`, `Delivery` and five other promises (measured, once, both bugs in one build).

## Independent review

Someone who wrote neither the checks nor the nodes reviewed the three relaxations and the simulator's pruning.

1. **An ack ahead of the subscription: strict enough.** It excuses only sequences up to an ack that the peer had already
   called. That includes an unanswered ack from before the subscription, which may still be in flight. An answered one
   excuses nothing.
2. **A membership that has ended: was too lax, and is corrected.** A leave or deletion of unknown outcome counted as ending
   at an unlimited sequence, so one of them disabled the check for `acknowledged` gaps in that group for the rest of the
   run. It now ends before the first send that follows its last possible effect. A planted history covers this, and the
   nine histories in `docs/testing.md` give the same verdicts under the stricter check. Neither version could hide the loss
   of a message above the application's own acks and cursors. `docs/guarantees.md` lacked the exception, and now states it.
3. **A repeated leave that returns 0: strict enough.** It widens only the set that a peer may receive, up to the next send
   after that leave, and only if a deletion or a retention period can lie between the join and the leave. The required set
   is unchanged, so a current member that is wrongly answered 0 and dropped fails `Delivery` at the next message.
4. **Pruning of dominated states in the linearizability search: sound and complete.** It only removes states, and a pass
   still needs a whole order, so it cannot accept a bad history. It rejects no good one either: `predecessors` and the goal
   contain only calls with a definite result, so deciding fewer unknown calls disables no step.

Staged checkpoints and message blocks were read for crash safety, and no defect was found. Staged rows stay in memory until
one atomic checkpoint, a group that changes after its step is staged again, and a deletion spares every block that may hold
a retained message. A one-off client confirmed it on 7 nodes (measured): 33,142 messages in 600 groups, with two offline
members joined and removed at random, partial acks, four SIGKILLs of all running nodes and one empty disk. Each member received
exactly its ranges, and nothing stayed retained. Admin rules, size limits, idempotency keys, and the paged list of a group of
40,000 members after 6,199 joins and leaves were also right.

## Sustained overload

Run 71508 in `docs/testing.md` failed `Recovery`, and did so again when repeated. Twenty nodes shared one core with other programs, and
their clients offered 4,000 actions a second to two groups. Live peers were marked down 13 times, and the controllers
changed members repeatedly. 38,650 messages were saved, but only 10,893 calls of any kind were acknowledged: 232,115 ended
unknown, and only 806 were refused as `overloaded` (measured). Every safety check passed.

There were three causes, and each showed only once the previous one was fixed.

1. Calls that timed out in flight released others, so the window limited nothing. See [admission control](admission-control.md#calls-that-time-out).
2. Slow peers were [taken for dead](failure-detection-under-overload.md).
3. A learner stops acknowledging while it writes a checkpoint. After 4 s it was replaced, often with nearly all of the copy, and
   its substitute met the same end. A learner with part of a copy now gets 16 s, each replacement quadruples the timeout, and a
   checkpoint that a copy waits for keeps the normal priority. With the backoff alone the run failed once in one run, and with the
   priority too in five of five. A window of 24 parts instead of 8 did not help. Only this run covers these three changes.

With all of them, three of three runs without `replace-all` pass. Earlier builds failed in `replace-all` after 272 s, and right
after it at 580 s. One run with every fault was stopped after about 4 minutes, at the replacement of peer 9 of 20, with no timeout until then and without a check of its history.
The copy seemed limited by the learner's checkpoints, one per 2 MiB, and did not take priority over new calls.

Run to its end with every fault, it failed twice, at the replacement of peer 11 and of peer 10. After the fixes in
[the final check](final-check.md) it passes all 20 replacements and fails at the next fault, with one shard under-replicated after
60 s and healed 3 s after the load. [The priority of a copy](copy-priority.md) fixed that.

## A clock bound that was too small

The nine-machine run first failed with 109 `Integrity` and 109 `RealTime` reports at `--clock-error 100ms`, each a delivery just over
100 ms before its send. The bound was a guess. The fastest delivery from one machine to another took 106.5 ms by their clocks, and the
fastest in the other direction -102.2 ms: a round trip of 4.3 ms and an offset of 104 ms. All 36 pairs had a positive round trip, and
every delivered message had a send record. The history passes at 120 ms. Measure the offsets before a run.

## 1,000 processes under churn

Six runs of the command in journal/release-0.1.0/scale.md were made, the last three on the code that the page reports. The first failed its
check: two nodes that had got SIGTERM within three seconds of each other exited at their restart, and 301 deliveries to them
were missing. The run's logs were not kept. The likely cause is that another program took their ephemeral ports while they
were down, but that is not confirmed. The same seed passed twice afterwards, as did 200 restarts in one more run. The
benchmark now prints such an error at once, and has `--base-port`. The second and third runs passed with a p99 of up to
1.5 s under churn, at a load average of up to 280.

## Nine machines

At commit 6cdee28, nine machines ran for 110 s with two power losses of the whole cluster, power losses of single machines,
symmetric and one-way partitions, a clock step of three days, loss, duplication, reordering and a slow disk. The history has
60,448 saved messages and 505,883 deliveries, and passes with `--clock-error 120ms`. The clocks differed by up to 104 ms
(measured from the fastest deliveries in both directions), so a bound of 100 ms gives false reports.

## Seven machines

At commit dbdbb70 with link-time optimization, seven 2-core virtual machines with an MTU of 1,500 ran the command in
`docs/testing.md` once, for 300 s. Their clocks differed by at most 17 ms just before the run (measured with UDP probes), and the
history **passes** with `--clock-error 100ms`. It has 268,875 saved messages, 1,755,930 deliveries of which 1,527,806 were required,
8,497 unknown calls and 30,785 retries with an idempotency key. The largest node reached 59 MiB.

A power loss kills the node and its recorder without closing their connections, and drops the node's unsynced writes. Without
faults, the clients got about 1,800 acknowledgments a second (measured).

| Seconds | Fault | Acknowledged calls per second meanwhile |
|---|---|---|
| 20 to 35 | Partition of 2 from 5 | 1,131 to 1,571 |
| 42, 44 | One wall clock steps 3 days forward, and another 2 days back | Unchanged |
| 50 to 58 | Power loss of the machine whose clock is ahead | 1,443 to 1,623 |
| 68 to 82 | One-way partition: 2 cannot send to 5 | 1,124 to 1,479 |
| 95 to 100 | Power loss of all | None; the full rate within 2 s of the restart |
| 115 to 175 | Every machine adds 30 to 50 ms, and loses 5%, duplicates 2% and reorders 5% of its packets | 364 to 830 until the next fault |
| 128 to 135 | With that, power loss of the founder | 365 to 559 |
| 152 to 157 | With that, power loss of all | None for 2 s after the restart, then 81 to 318 for 8 s |
| 180, 238 | Every wall clock steps 2 days forward, and later returns to the real time | Unchanged |
| 186 to 200 | One-way partition: 5 cannot send to 2 | 1,059 to 1,490 |
| 210 to 228 | Partition of 3 from 4, with a power loss of one of the 4 from 216 to 222 | 538 to 1,300 |
| 242 to 256 | Partition of 2 from 2, while the other 3 reach both sides | 1,260 to 1,928 |
| 246 to 264 | One machine adds 100 ms and loses 30% | 1,228 to 1,536 |
| 274 to 279 | Power loss of all | None; the full rate within 2 s of the restart |

No disk was erased, rolled back or slowed in this run. The two controllers on one side of the partial partition each warned
that their log was older than the peers' directory. They had only missed the leader's entries, and received them when it healed.
