# Isolating connections, and noticing dead ones

All figures are measured on one shared 32-core virtual machine, with real processes.

## A stalled shard stopped its whole connection

A connection stopped reading at 4 MiB of unanswered requests. So 1,100 sends of 4 KB to an unavailable shard held back that
connection's other groups, acks and pings until they timed out. The limit was also per connection: twelve of them filled the
member's 32 MiB, and it refused the node's sends to every group.

| Option | Result |
|---|---|
| Refuse at the limit instead of pausing | Rejected on paper. Programs pipeline 40 MB and rely on the documented backpressure |
| Leave requests older than a threshold out of the window | Rejected on paper. A shard that is slow but healthy would leak a window per threshold, until the member refuses |
| Lift the window while the oldest request is stuck | Rejected on paper. The healthy groups' pipelines would lose their backpressure too |
| A second queue per shard in the connection | Rejected on paper. It needs its own timeouts, and the member has such queues |
| **Count bytes per shard, and leave out shards that have answered nothing for 100 ms** | A send behind 1,100 stalled ones is answered while they wait. Twelve flooding connections cause no refusal, because they divide one window |

A stalled shard's requests are refused only at four windows and after 2 s, so a failover under a long pipeline is still only a delay.

## A dead connection kept the subscription for 941 s

Keepalives do not run while data is in flight, and the kernel retransmits for a quarter of an hour.

| Option | Result |
|---|---|
| Drop a client that answers no ping | Rejected on paper. A slow reader does not see the ping, and a Python handler may block its event loop for minutes |
| `TCP_USER_TIMEOUT` | Rejected on paper. It also ends a connection whose window stays zero, which is a slow reader |
| **Read `TCP_INFO` every 5 s: data or probes are unanswered, and no acknowledgment has come for 15 s** | A reader that read nothing for 90 s kept its subscription |
| **An optional `heartbeat` with a timeout** | It covers what TCP cannot see: a proxy that acknowledges and forwards nothing |

## Connections without a token

A timeout alone leaves `/healthz` dead for its whole length, and hyper's header timeout would also close the idle keep-alive
connections of programs that have a token. So only connections that have shown no token time out, and beyond a quarter of
the descriptors the oldest is closed.

## A full standard error

`tracing-appender` drops lines too, but the error report at exit and a panic's message would still block. All three go through
one queue and one thread, for which the exit waits at most a second.
