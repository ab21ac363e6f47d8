# The rework of MQTT connections

## Problem

Testers found 15 losses, deadlocks and false wills in the layer between a socket and its session ([1501](bugs/bug-1501-resumed-qos-2-publication.md) to 1515). The sessions in the cluster had held. There were five causes:

1. The connection had its own copy of the filters, which diverged from the edge's.
2. A change of filters waited for the delivery window, and so for acks that the connection had stopped reading.
3. A claim did not wait for the earlier connection, and did not look at its own socket.
4. The stored state was trusted although a lost CONNACK or a restore had made it wrong.
5. Limits of libraries (a WebSocket message, the codec's packet size) differed from the standard's.

The options below were compared by reasoning against the testers' cases. Only the chosen ones were built.

## Filters that have ended

| Option | Result |
|---|---|
| UNSUBACK after the acks of the backlog | No loss, but a client that awaits the UNSUBACK in its handler deadlocks |
| UNSUBACK at once, and drop the backlog | Loses started deliveries, which MQTT-3.10.4-3 forbids |
| **Store the filter with its last sequence** | Taken. It costs a format change, and one more commit once the backlog is acknowledged |

`Filter` is positional and has no `Option`. Sequences start at 1, so a `first_sequence` of 0 announces the new fields. Before protocol version 6 is active, only the connection's edge remembers an ended filter.

The notice `removed` had the same wait: a subscribe needs a new membership, which drops what the old one is owed. The notice now follows the acks of the group's earlier deliveries, so only the notice itself can be owed. A subscribe stores it as a filter that matches nothing.

A revocation drops the filter in one commit, before the CONNACK and before any delivery. The first design held back the acks of dropped deliveries instead. It deadlocked on paper, with a removal in a second group.

## Packet identifiers at QoS 1

The plan was that a repeated delivery keeps its identifier.

| Option | Result |
|---|---|
| Store each identifier before its PUBLISH | One commit before every delivery, as at QoS 2 |
| Derive it from the group and the sequence | With 128 deliveries of many groups in flight, 0.4% collide (calculated: 128 of 32,767). After a collision, a late PUBACK can still acknowledge another message |
| **Each connection reserves its own range** | Taken. A late PUBACK is ignored, and the message is repeated. The ranges wrap after 127 connections that have delivered, or after 15 with a window of 1,024 |

The first delivery at QoS 1 of a resumed persistent session waits for one commit.

## Takeover

Discarding the will first would only shorten the race, and would still lose the publications before the DISCONNECT. So a claim asks the live owner to release the session, and repeats that for up to 3 s. The owner reads its socket until the kernel has nothing more.
A device whose edge has died and is not yet marked down waits until either ends.

## Abandoned connections

Dropping every connection whose socket has ended would drop the sensors that write CONNECT, PUBLISH and DISCONNECT at once. The kernel's `TCP_INFO` separates the two: a connection is abandoned if its end came 50 ms after its last data, or that data is 500 ms old.
This is checked before the claim, and until the CONNACK. The first version stopped there, but a claim that is on its way during a failover or a partition could still follow that of the client's next connection.
So the edge first reads the session's epoch, and the claim takes effect only under that epoch. It costs one more round trip per CONNECT. A short timeout of the call was the alternative, but it recalls no datagram.

## Session Present and restores

A new session whose client has sent only packets from before the CONNACK is stored as unconfirmed, before those packets take effect. The next connection discards it. Keeping its filters under Session Present = 0 would lose nothing, but would deliver filters that the client does not know of.

The first design stored the directory's loss version in the MQTT state. That would have ended every session after the forced recovery of any shard, and every session of 0.5.0 in a cluster that was ever restored. The primary now compares the session's old epoch with its own index floor, and marks the record.
After a restore, the client may hold any identifier at QoS 2. Releasing all 32,768 would take 128 KiB per session, so they are released 32 at a time, when they are needed.

## Expiry

A primary asks the edges of a group before it expires a device's messages, as it asks a peer. A report that edges push was the alternative, but a lost report would then cause a gap.
