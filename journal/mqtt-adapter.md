# MQTT on device sessions

## Problem

[Device sessions](device-sessions.md) provide takeover, durable filters, gaps, retained values and wills, but only the embedded library reached them. No browser or stock client could connect.

## The codec

| Library | Finding, from its source | Taken |
|---|---|---|
| `mqtt-protocol-core` 0.7.9, the first plan | 40,000 lines with generated builders, in a build that the README's first command waits for | No |
| `mqtt-proto` 0.4.0 | Small, but a PUBLISH has one subscription identifier, so overlapping filters would need two copies of a message | No |
| `rmqtt-codec` 0.3.1 | 5,500 lines, both versions, and a size check by the header | Yes |

It refuses an empty client ID without Clean Start, which MQTT 5 allows. The first tests with Paho found that, and the codec now sets the flag before decoding. It also takes a Message Expiry Interval of 0 for malformed.
Packets of 3.1.1 are converted to those of 5, so the rest has one version.

## Topics

`room/` and `room` need different subjects. The first escape replaced an empty subject only. A test that compares every filter with every topic of up to four levels showed that `b//#` then missed `b/`, so it replaces an empty first *level*.

With `group_levels = 0` the group is the namespace's prefix, which cannot be empty. The conformance suite uses root topics, so a node can put `--mqtt-prefix` before them.
A node option for the levels was the alternative, but two nodes that disagreed would have split one topic into two groups without an error.

`position` was to be on every message. The suite compares a message's user properties with those that were sent, so a client asks for it in its CONNECT.

## Pipelined publications

A connection had one publication in flight, and so one per commit. With more, a later one could be saved while an earlier one fails, and the client's retransmission would follow it.

| Option | Why not |
|---|---|
| The member cancels the later calls when one fails | They may be on their way already |
| One call with many messages | Every stage after the call has one sequence per call |
| A counter in the stored fence | One more entry and one more dirty record per send |
| **A chain in the primary's memory** | Taken. A send names its predecessor, and is refused unless this primary has decided that. A failover only costs a retry |

Simulated, with disks that take 100 ms: 100 publications to two groups, of which one must be created, end within 3 s. One at a time they need at least 10 s.

Two seeds then showed an older bug: 485 and 910349. A device gave up a connection before its first event, and that connection's claim arrived after the next one's, with its publications behind it.
No server can order those claims, so a publication must now follow `Connected`. The black-box test has the same rule, as MQTT clients do.

Seed 7701037 showed another. A connection's will raised the fence of its group before the connection's last ack arrived. The shard dropped the ack and still confirmed it. It now refuses it.

## QoS 2 and Session Present

The core got one primitive: an opaque state in the session's record. The adapter keeps three tables there, and follows the rule of a write-ahead log: no packet leaves before the changes that precede it are saved.
A save has all changes so far, so a busy connection shares its commits. A session that ends with its connection saves nothing.

The paper design kept each delivery until its group's cursor was saved, which the adapter does not learn. The last received sequence of each group replaces that.

`exchanges/model.rs` explores the real state machine with a standard client, 3 messages and 2 lost connections. Measured: 13,089 states for deliveries and 5,116 for publications, and all 6 planted bugs are found.
The code around it is covered by Paho through killed nodes, and by the black-box test.

A flag for "this session existed" would be wrong: if the CONNACK of a replaced session is lost, the retry would hide the loss. A session is present if it has a filter or a state, and an empty one gets a state with its client's first packet after CONNECT.

## Handshakes

The first rule closed the oldest connection without a CONNECT after 1 s whenever all places were taken. Measured on a busy machine: when 12,000 TLS clients resumed at once, it closed 5,180 honest ones, and wasted their handshakes.
Now new connections wait in the kernel while any handshake ends. No gain in time is shown: the resume took 5.0 and 11.7 s before, and 2.9 to 18.4 s in eight runs after, while the load average varied from 60 to 130.
Without TLS it takes 1.3 to 3.4 s. The load generator's four threads need as much CPU time for the handshakes as the nodes do, so it may be the limit.

## Memory

Measured with 12,000 TLS devices, over three nodes with their replicas: 22.4 KiB each, and 17.7 KiB after two changes that were measured only together.
A channel of tokio keeps a block of 32 events, and a node of a `BTreeMap` has room for eleven streams. rustls takes 7.6 KiB of the rest.

## CPU time

[The figures](../docs/performance.md#mqtt) are from a busy machine. A profile at 5,000 sends/s is flat: the event loops take 45% of the nodes' time, the MQTT threads 38%, of which over half is the kernel's, and the log 10%.
Not tried: an ack that does not wake the event loop, and the unbuffered interface of rustls.

## Conformance

`eclipse/paho.mqtt.testing` (9d7bb80) ran against one node, a new one for each test, with `--mqtt-anonymous --mqtt-prefix mqtt/ --mqtt-max-keep-alive 60s` and `namespace create mqtt/ --group-levels 0`.
17 of 37 tests passed with QoS 1, because most publish at QoS 2 whatever the server announces. 33 pass now, against a target of 36.

| Test | Why it fails |
|---|---|
| `subscribe_failure`, in both versions | It needs a denied filter for a client without a password. In MQTT 5 it also expects 0x80 instead of 0x87 |
| `subscribe_options` | One client publishes without waiting for another's SUBACK, which takes three commits. `request_response` has the same race, and failed in two of three runs |
| `shared_subscriptions` | Not built. It needs a session that several connections share |

## Not built

- Shared subscriptions, and transient messages for devices.
- Headers in the sends and events of peers, so a backend cannot read a subject or send to one.
- A ban from one group: a removed device can subscribe again while its token covers that. Listing and deleting sessions.
- A limit of the stored sessions and groups of one user. Only their rates are limited.

## Kicks and delayed wills

A will is authorized at its CONNECT, so a kicked user could still publish days later through a delayed one. A delayed will now stores its token's subject and time of issue, and the edge that finds it due drops it if a kick refuses that token.
The directory has the kicks already, so no shard is scanned. A will without a delay is still sent, because it tells the others that the kicked user is gone.
