# Flow control on the WebSocket

## Problem

One connection carries a client's requests, their results and its subscription. The interface says that a slow reader is
held back by the socket. But an application that awaits a send while it is not taking events would then deadlock: the
result is behind the events in the same TCP stream.

## Options

These were compared by reasoning. Only the last was built.

| option | cost |
|---|---|
| The client reads everything and buffers it | Unbounded memory: a backlog moves from the shard's disk to the client's heap. |
| A second connection for the subscription | Two sockets, two reconnect state machines, and no write that carries both results and events. |
| Credit on the one connection | One more command per half window (512 KiB), which is negligible. |

Credit is optional, so a plain JSON client gets the socket backpressure that the interface describes.

## The server's loop

One task per connection, and none per request. It takes results and events from the node only when the kernel has
accepted all earlier output, then encodes all that are ready and flushes once. It keeps reading while a write is blocked,
until 4,096 requests or 4 MiB are unanswered. Answers that need no node, such as errors for malformed frames, count
toward that limit; the first draft did not count them, so a client that sent garbage and never read grew the output queue.
Parser messages and JSON IDs have a length limit for the same reason.

Measured (development profile, loaded 32-core machine, 5 storage nodes, one run): a `--no-storage` node whose JSON
subscriber had stopped reading was sent messages of 4,096 bytes.

| messages sent | 0 | 15,000 | 30,000 | 45,000 | 60,000 (246 MB) |
|---|---|---|---|---|---|
| the node's anonymous RSS, kB | 1,156 | 6,700 | 6,720 | 6,732 | 6,708 |

The subscriber then received all 60,000 in order.

## Not measured

The read buffer is 8 KiB instead of the library's 128 KiB, because it is kept per idle connection. The batch size (512
items) and the ack delay (50 ms) are first guesses.
