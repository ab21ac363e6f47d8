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

- A notice `removed` can precede the SUBACK of a filter that it has ended, because that SUBACK waits for other filters of its packet. That was taken for harmless, and became [1571](bugs/bug-1571-removal-ends-a-later-filter.md).
- A socket looked empty to a takeover while the client's bytes waited for room in it, which no socket without latency does. The checker then took a DISCONNECT that had not arrived for an ignored one (seed 11080).
- A repeated SUBSCRIBE moves the retained values that are still due to its own position.
- A client of MQTT 3.1.1 whose own backlog fills a group's `max_bytes` is closed at each repetition of its publication, before it gets a delivery. No promise covers that, so the workload lifts the limit at its end.
- A delivery at QoS 2 whose filter is revoked gets its PUBREL only on the next connection. The checker demands one only for a message that is still owed.
- A node of the first version read a wall clock that started at 0, so no message ever expired. The surviving mutant of 1502 showed that.
- The first save of a repeated message may be one that no edge has seen, and a retained value looks like the message that the connection has dropped as a repetition.

## What it has found

[1564](bugs/bug-1564-repetition-to-a-later-group.md), [1565](bugs/bug-1565-claim-of-a-late-thread.md) and [1566](bugs/bug-1566-release-passes-a-repetition.md). It also showed that
[1556](bugs/bug-1556-publication-at-a-paused-edge-follows-a-later-one.md) can save a publication at QoS 2 twice, and erase a session without filters. Only 1556 still has an exception in the checker. It applies if the next connection starts within 10 ms and the claim's transit time after the close.
Clients neither pipeline nor block their acks before protocol version 6, which those fixes need.

After the fixes of 1565 and 1570 to 1574, the seeds 20000 to 20199 passed without those exceptions, and with retained wills. Of the earlier batch from 11000, the seed 11085 fails without a loss:
a client with a Receive Maximum of 1 has got 1,935 deliveries in order, and is still being served when the time for convergence ends.

## Mutants

Each of the 35 mutants named `mqtt-15…` undoes one fix, and each is caught. The numbers are the seeds of `run --mqtt` that it took, on the code of their day.

| Caught by | Bugs |
|---|---|
| Seeds | 1501 (16), 1503 (6), 1505 (1), 1507 (1), 1509 (6 and 5), 1512 (2), 1513 (1 and 1), 1514 (13), 1527 (1), 1528 (1), 1539 (5), 1540 (3 and 37), 1544 (18) |
| Scripts with the same checker | 1502, 1504, 1506, 1514 (two), 1532, 1533, 1541, 1546 (two), 1553, 1554, 1555, 1558, 1560, 1564 |
| Scripts with assertions of their own | 1510 and 1511, because the checker has no model of a restore, and the local takeover of 1540 |

A build per mutant took a minute on a busy machine. So the mutants with a script, except those of 1504 and 1506, were run from one build, in which a variable selected each.
The five mutants of the edge that only the old workload had caught were run that way too, and need at most 10 seeds.

The first mutants of 1502, 1504, 1506 and two of 1514 and 1540 survived 60 seeds, which is why they have scripts. That of 1504 must remove three checks, which cover for each other.

These fixes have no mutant that the simulator catches:

| Bug | Why |
|---|---|
| 1515, and the end of TLS or of a WebSocket in 1539 | Neither is simulated |
| The order of PUBRELs in 1528 | The checker tests it, but the identifiers would have to wrap. No mutant was run |
| The 64 KiB before a CONNACK in 1540, and the looks at an empty socket in 1539 | No mutant was run. The model sends its CONNECT at once |
| 1542 | The fix of 1558 has replaced its mechanism. A mutant that ends the session without a free identifier survived its script |
| 1559, 1561, 1562 and 1563 | They need a client that deviates from the standard, disk images, or a node of 0.5.0 |
| 1557 | It is a setting of the build |

The fix of 1503 has removed the connection's list of filters, so its mutant only drops the notice.
