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
