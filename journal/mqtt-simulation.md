# The MQTT connection in the simulator

## Problem

The simulator drove only the edge, with devices that read every event at once. Testers then found about 40 bugs in the layer above it, most of them without any fault ([the rework](mqtt-connection-rework.md)).
Its takeover and its looks at the socket were in async code, which read the real clock.

## Design

| Option | Result |
|---|---|
| Run the async tasks on a paused tokio runtime | A second scheduler beside the simulator's, and the socket needs a model anyway |
| Drive only `Connection`, and model the rest | Copies the code that had the bugs 1504, 1513, 1514, 1539 and 1540 |
| **Move the rest into a core that takes the time and a `Socket`** | Taken: `PendingClient`, `Client` and the edge's `CommandGate`. The server keeps TLS, WebSocket, timers and admission limits |

The socket has no latency, because a CONNECT that the network delays is the later connection for any server. It has small buffers, resets, late readiness, and directions that fail.

Six clients each draw a protocol version, a Receive Maximum, a Keep Alive, aliases, a Maximum Packet Size and a kind of session. They reuse the lowest packet identifier, pipeline before the CONNACK, flood, stop reading,
acknowledge late or on the next connection, wait for an UNSUBACK before any ack, and give connections up at every stage. Tokens change, and operators purge, delete, limit and remove.

Two faults exist only for them. The MQTT threads of a node stall, which a new connection cannot tell from a pause. And the requests to one group wait, as if its shard were unavailable. The real unavailability of one shard
would also delay the sessions of that shard, and then excuse every false will.

## The checker

It judges packets. MQTT 3.1.1 has no positions, so the sequences come from the events that the edges have given to the connections. A message is owed if its whole send lies between a SUBACK and the next UNSUBSCRIBE.
It counts as received only once the client has acknowledged it, or on the connection that has read it.

"No will follows a DISCONNECT" and "no connection ends without a reason" have exceptions for silent nodes. Deriving those from the faults would excuse nearly every case, so these checks apply only to runs without a fault of the cluster.

The random workload of edge-only devices is gone. Their checker still judges the scripted tests of the edge.

### Wrong guesses

- A notice `removed` can precede the SUBACK of a filter that it has ended, because that SUBACK waits for other filters of its packet. A client that subscribes again is right in both orders.
- A repeated SUBSCRIBE moves the retained values that are still due to its own position.
- A client of MQTT 3.1.1 whose own backlog fills a group's `max_bytes` is closed at each repetition of its publication, before it gets a delivery. No promise covers that, so the workload lifts the limit at its end.
- A delivery at QoS 2 whose filter is revoked gets its PUBREL only on the next connection. The checker demands one only for a message that is still owed.
