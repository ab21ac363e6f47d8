# What remains for MQTT

[Device sessions](device-sessions.md) provide takeover, durable filters, ordered publications, gaps, retained values and wills. No MQTT code exists yet.
For QoS 0 and 1 the adapter needs no replicated state of its own. It translates packets to the `DeviceCommand`s and `DeviceEvent`s of `crates/edge/src/interface.rs`.

## Mapping

| MQTT | Edge |
|---|---|
| CONNECT | `ConnectOptions`: Clean Start is `is_clean`, and Receive Maximum is `window`. A clean session of 3.1.1 has an `expiry` of zero |
| Client ID | Part of the session's name, after the token's user, so that no user can take over another's session. Reserve a prefix, because a session cannot use a group with its own name |
| CONNACK | `Connected`. Session Present is 1 if it lists a filter |
| Topic | A group and a subject, split after the `group_levels` of `Tenancy::find_namespace`. `room/42` and `room/42/` would both have the empty subject, so one needs an escape |
| SUBSCRIBE | One `Subscribe` per filter. `options` holds the QoS, No Local, Retain As Published and the subscription identifier. Retain Handling is `needs_values`. Refuse a wildcard within the group's levels with 0xA2 |
| PUBLISH from a client | `Publish`, and PUBACK at `Published`. The user property `idempotency-key` is the key. The QoS, the expiry and the other properties go into `properties` |
| PUBLISH to a client | `Delivery::Message` or `Value`, with the sequence as the user property `position` |
| PUBACK | `Ack`. It is cumulative, so acknowledge the longest finished prefix. A QoS 0 or No Local delivery is finished once it is written or dropped |
| DISCONNECT, or a lost socket | `Disconnect`, with `discards_will` only for reason 0x00 |
| 0x8E | `Closed` with `taken_over` |
| None | `Gap` and `Removed`: publish them to a subscriber of `$listcast/gap`. For any other client, end the session, which gives Session Present = 0 |

## Tasks of the adapter

1. A sans-I/O crate `mqtt`: the codec for 5 and 3.1.1 (the packets of `mqtt-protocol-core`), the mapping above, packet identifiers, keep alive, a timeout for CONNECT, and a size check before allocation. Add a fuzz target.
2. Listeners for TCP, TLS (`TlsAcceptor::accept_stream`) and WebSocket, with `node --mqtt`. Handshakes must stay off the node's event loop. Stop reading a socket before `MAX_PENDING_COMMANDS`.
3. JWTs, with keys from a reloadable JWKS file. **The edge authorizes nothing.** Check each publication, filter and will, check the stored filters against each new token, and close at `exp`.
4. Limits per connection and user: publications per second, sessions, takeovers and created groups. A namespace's quota already counts the messages of devices.
5. Tests: `paho.mqtt.testing` (36 of 37 with `group_levels` 0 is the target), Paho and mqtt.js, and devices in the black-box test.
6. A benchmark of deliveries per CPU-second, memory per idle session, and the reconnects after an edge with 50,000 devices dies. **None of these has been measured.**

## Tasks of the core

| Task | Needed for |
|---|---|
| Packet identifiers in the session's record, with a model | QoS 2. Until then, offer Maximum QoS 1 |
| A flag in `Connected` for a resumed session without filters | An exact Session Present |
| `saved_at_ms` in a message | Message Expiry Interval |
| Headers in the sends and events of peers | A backend that reads subjects and properties, or sends to one subject |
| A join by a peer that creates its group | A backend that starts before its devices |
| Pipelined publications | More than one publication per commit and connection |
| A `not_before` time per user, and a deny record per group | Kicks and bans. A removed device can subscribe again |
| A session that several connections share | `$share` |
| Listing and deleting sessions in the API | Operators |

The adapter must document two deviations. Packet identifiers change with each connection, and a retained value that a lost connection has not acknowledged is not repeated.
