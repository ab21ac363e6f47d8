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

## Results

Measured on an idle machine with 32 cores, without LTO, in three alternating runs of 89f3294f and 4a7654c6. No delivery was wrong or missing.

```sh
listcast bench --nodes 5 --groups 20000 --node-cpus 0-19 --driver-cpus 20-31 --rate 30000,200000 --duration 4s
```

| Offered sends/s | | Before | After |
|---|---|---|---|
| 30,000 | Node CPU per send, µs | 190; 187; 187 | 186; 187; 188 |
| 30,000 | Delivery p99, ms | 10.2; 7.4; 8.5 | 7.8; 7.9; 6.4 |
| 200,000 | Acknowledged sends, thousands/s | 82; 74; 88 | 81; 81; 74 |

| Counted at 89f3294f and 26563e97 | Lines | Timer constants |
|---|---|---|
| `connection` and `session` | 3,778 to 4,193 | 16 to 16 |
| `frames` | 1,807 to 1,538 | 1 to 1 |
| Rust client | 2,743 to 2,414 | 14 to 11 |
| Python client | 2,803 to 2,596 | 17 to 14 |
| TypeScript client | 2,573 to 2,329 | 19 to 16 |

The commands went from 21 to 13. The goal of 1,200 lines for a client is missed: acks and subscriptions were only a part, beside the handshake, calls, liveness, types and a method for each operation.

## What remains

- The lag of a backlog from before the node's start counts from that start.
- The shards owe `long_absence` to the peer, which knows no list of services. The first ack saves it, and the node stores which prefixes have confirmed it.
  If the data directory is lost before a service has subscribed, that service never sees it.
- The binary subprotocol is positional, so the Rust client cannot skip fields of another release.
