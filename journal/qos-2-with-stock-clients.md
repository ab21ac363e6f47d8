# QoS 2 with stock clients

## Problem

A tester ran Paho, mqtt.js and the Mosquitto clients under faults, and found 1558 to 1563 in the [bugs](bugs). The model test had one group and a client that follows the standard, so it saw none. There were three causes.

1. The node treated a new connection as empty, although its client still holds identifiers.
2. It relied on a PUBCOMP for every PUBREL, and on a client that forgets a repeated PUBLISH.
3. A repetition could differ from the first delivery.

The model now has two groups, a window, a restore and the receivers of those three clients. The options below were compared by reasoning, and only the chosen ones were built.

## Room for the repetitions

| Option | Result |
|---|---|
| Hold the new messages back in the connection | They fill the edge's window, so the repetitions never come |
| Repeat everything first | One unavailable shard stops all groups of every resumed session |
| **Keep room in the edge's window** | Taken. Other groups wait only if the open deliveries fill the client's Receive Maximum |

The edge reports when a group has passed its open deliveries, because a deleted message has no repetition. A repeated retained value can precede them, and is sent at QoS 1.

## Identifiers

| Option | Result |
|---|---|
| A stored counter, as in the Mosquitto broker | The second copy in libmosquitto returns after 32,768 messages. After a restore, the client may hold any identifier, so all need a PUBREL at once: 128 KiB |
| A ring of 4,096 | Cheap to release, but the copy returns eight times as soon |
| **A start that passes only repeated identifiers** | Taken. Traffic alone never moves it, so the identifiers of an undone history are near it |

The first version did not move the start after a skip, when no identifier is known yet. Under power losses, `mosquitto_sub` then repeated up to 19 messages per run (measured). The start now moves after the release.

If the start has moved by more than 1,024 since the backup, mqtt.js can still exceed its Receive Maximum. Each reconnect releases 1,024 more, so that ends after at most 32.

## Knowing that a PUBREL is read

| Option | Result |
|---|---|
| Wait for its PUBCOMP | Paho with manual acks sends none for an identifier that it does not hold |
| Send the PUBLISH right behind it | If the connection is lost, the repetition needs the PUBREL again for one client, and is a duplicate for another |
| The PUBACK of the notice `restored` | A session can subscribe at QoS 2 after the notice. Clients without QoS 2 would get PUBRELs |
| **The PUBCOMP, or the PUBREC of a later PUBLISH** | Taken. That PUBLISH has one of 254 identifiers outside the ring, chosen at random |

A second restore can choose the identifier that the client holds from the first, if that one exchange was open at the second loss (calculated: 1 in 254 of those cases).

## The tester's leads

- **Paho stalled after 2,048 unanswered PUBRELs.** Each lost connection can leave some. The same PUBREC now ends those beyond 1,024, which is the largest window. The test is `test_unanswered_releases_of_earlier_connections_stop_no_delivery`.
- **Paho's `connect(); subscribe()` lost its session** until its first ping or ack. Such a SUBSCRIBE now gets a PUBREL before its SUBACK, and the PUBCOMP confirms the session. Trusting TCP's ack instead would bring 1505 back behind every proxy. The test is `test_paho_keeps_a_session_that_it_has_subscribed_before_the_connack`.

`mosquitto_sub -V 5` still exits with a protocol error if it loses the PUBRECs of a full window, because its second copies count toward its Receive Maximum. It does the same with the Mosquitto broker (measured, once each). The messages that it holds end with its process.

## A change of a filter's options

Storing the sequences that were sent at QoS 1 needs up to 1,024 entries, and the state is at its size limit. One range per group fails if two filters of a group differ in QoS. Ending the old filter needs no new format, and is what a broker with queues does.

## Cost

One node delivered 3,000 messages to ten sessions at QoS 2. Its CPU time per delivery was 49, 52 and 49 µs before, and 53, 62 and 60 µs after (measured alternately, on an overloaded machine).
The later build also has the other fixes of that hour, and the runs do not separate them. A delivery takes the same commits and packets as before.
