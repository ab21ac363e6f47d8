# One session layer

## Problem

A pending ack had seven owners: the client's table, the node's command queue, `local_acks`, `refused_acks`, `handover`, `ack_calls` and the member's inbox.
It reached its shard as a report, inside a fetch, or as a call. A call could be refused, so every flush had to remember which refused acks a later one had not yet covered.
53 bug files have "ack" or "flush" in their names. Subscriptions were fused with WebSocket connections, a peer had only one, and each client
ran its own state machine for moving a shared group.

## Design

| Question | Answer | Code |
|---|---|---|
| Where do commands enter? | `Sessions::submit`, for every transport. It checks the caller's identity | `session/sessions.rs` |
| Who owns an ack? | Its membership, as `acknowledged` and `saved`. An ack is a `max()` | `member/inbox/acks.rs` |
| What is a durable ack, a flush, a close, a drain? | A set of targets, each waiting for `saved >= target` | `member/inbox/waits.rs` |
| Where are acks while no member has them? | In an `AckTable`, one entry per group: between an embedded application and the event loop, and between two peer instances | `session/acks.rs`, `handover.rs` |
| What is a subscription? | A prefix and its workers. An exclusive one has one worker | `session/subscriptions.rs` |
| Who decides when a shared group moves? | The node. A worker answers a release at once with the position that it has read, and the node holds the group until that is acknowledged | `session/holds.rs` |

The messages between peers are unchanged. The member still sees one subscriber. A group that no subscription covers is paused at its first event, as those of a worker without room already were.

## Options

- **The node tracks out-of-order acks.** This was the plan, and it was dropped on paper. A node that crashes forgets which messages behind a running handler are done, so the client
  has to keep those ranges and repeat them anyway. It would also need a notice of what it may forget, and a command for each message instead of one for each group and period.
  The real cost in the clients was elsewhere: progress belonged to a subscription, so handlers that outlived theirs needed `previous_groups`, `earlier_groups` and inherited progress.
  Progress now belongs to the client, as a list of the ranges that are read and not processed.
- **No release event: the node waits until all that it has written is acknowledged.** A worker with a full window of 256 KiB and handlers of 100 ms would keep its groups
  for about 100 s (extrapolated), just when someone adds a worker to relieve it.
- **Durable acks stay calls.** They would keep their order with the group's other calls, and with it everything that tracks refusals. Without that order,
  an ack beyond the last sequence can become valid through a send that was pipelined behind it. Only an application that acknowledges a message which does not exist can notice.
- **A durable ack of a group in which the peer is owed nothing succeeds.** That would lose `not_member` and `group_not_found`, because a status does not tell them apart.
  Such an ack, which changes no cursor, is the one case that still asks the shard with a call.
- **An operation of the Python client is accepted by `asyncio.wait`.** `wait` refuses, and `create_task` requires, an object for which `asyncio.iscoroutine` is true,
  and that function caches its answer by type. Programs use `create_task`, task groups and `run_coroutine_threadsafe` with operations, so `wait` needs a task, as for any coroutine.

## The subscriber's lag

Messages carry no time, and `progress_time` is that of the last ack, so it shows nothing for a subscriber that progresses ever further behind.
A queue of times per group would cost an allocation for each busy group. Instead each report appends its group's head to one queue, whose first unacknowledged
sample is the lag. A stuck group keeps that queue from draining, so it is compacted whenever it has doubled.

## What remains

- The lag of a backlog from before the node's start counts from that start.
- The shards owe `long_absence` to the peer, which knows no list of services. The first ack saves it, and the node remembers only in memory which prefixes have confirmed it.
  A service that has not subscribed by the next restart of the node never sees it.
- The binary subprotocol is positional, so the Rust client cannot skip fields of another release.
