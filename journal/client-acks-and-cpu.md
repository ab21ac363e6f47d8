# The clients' acks, and what an event costs them

## Problem

The ordinary ways to write a consumer were wrong, each reproduced with real processes. Concurrent handlers lost a message, because
`ack` is cumulative. `close` reported success while its acks were gone. An ack beyond the last sequence was repeated after each
reconnect, until it dropped unread messages. Cursors of deleted groups grew until a reconnect no longer fitted one frame.

## Decisions

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Per-message acks | Per group, one processed prefix and the finished ranges behind it. A sequence that is never delivered counts as finished. | A set of unprocessed messages, which grows without bound in an application that never acks. |
| An ack above what was delivered | A request that the shard decides once. `close` raises the refusal. | Raising at the call: acking a stored cursor before subscribing, or from a second client, is valid. Raising from the next `receive`, which would end a healthy loop. |
| Saving acks at `close` | One `flush_acks` barrier. | One replicated ack per group: a million log entries for a large member. |
| A dead connection | The client pings after 5 s of silence, and counts intervals instead of time. | Asking the node to drop a silent client. It cannot tell a stuck proxy from a handler that blocks the event loop, and the second must keep its subscription. So behind a stuck proxy, only the client itself or a takeover frees the subscription. |
| `send --lines` | 512 lines in flight, but none behind a line that is longer than all saved ones. | Chaining lines by `expected_sequence`: another sender's message fails line 1 and lets line 2 succeed. |

A wrong guess: repeats were first dropped in every subscription, though only a shared one can have them. That hid the planted bug
"no cursors after a reconnect" from the conformance suite, and would have hidden a node's duplicates from every checker.

## Measurements

All are measured, in three runs each, on a shared 32-core machine with a load average of 37 to 79. The new build had no link-time
optimization and 0.1.0 had, so the comparisons are biased against it.

| What | 0.1.0 | Now |
|---|---|---|
| `send --lines`, five nodes, lines/s | 453, 767, 872 | 29,800, 33,400, 59,900 |
| `group sync`, adding 40,000 members, s | | 0.53, 0.61, 1.01 |
| `group sync`, replacing all 40,000, s | | 1.3, 2.4, 2.5 |
| `group history` of 100,000 messages, s | | 0.33, 0.48, 0.66 |
| Four Python workers against one, 12,000 jobs of 1 ms (`sdk/benchmark_workers.py`) | | 3.64, 3.83, 3.84 |
| The same with 4,000 jobs, the first attempt, under a higher load; both include creating the groups and sending | | 3.33, 3.42, 3.53 |
| Python, a backlog of 4 KB messages, 1,000/s | 53, 64, 90 | 28, 28, 28 |
| The benchmark driver's CPU per delivery, µs: 150 Rust clients on two cores, 30 events/s each | 25.4, 26.3, 29.5 | 30.6, 31.1, 32.2 |

The backlog rate was the same for all three clients, and with a window of 256 KiB or 4 MiB, so the node set it.

The Rust client now parses frames from its own buffer, because tungstenite zeroes 16 KiB twice per event. It has one task and one timer,
and the ack deadlines of a process's clients fall on a common grid. `strace` shows about one `recvfrom` per event and 0.14 writes, sends
included, **which is what 0.1.0 had too**. The expected gain did not show. The profile is flat, with no function above 3% in user space, and
this comparison cannot separate the client's changes from the build's and the node's.
