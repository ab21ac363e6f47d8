# Transport: links without a handshake

## Problem

A peer talks sparsely to thousands of neighbors, and over time to all 150,000, in 20 MiB. A QUIC connection costs about
30 KiB and a round trip when cold. The transport has to be reliable and reject replays while it forgets almost everything
about an idle neighbor.

## Cost per frame

Measured with `cargo run --release -p listcast-transport --example frame_cost` on a shared AMD EPYC guest (2.6 GHz, load
average 5). Ranges are over three runs of 200,000 frames. They include the clock reads and exclude sockets.

| Case | Send, ns | Receive, ns | Bare acknowledgment, both ends, ns |
|---|---|---|---|
| 300 B, one neighbor | 357-417 | 326-382 | 493-582 |
| 4,096 B in four datagrams, one neighbor | 1,339-1,369 | 1,398-1,456 | 552-558 |
| 300 B, 100 warm neighbors | 526-582 | 326-384 | 488-572 |
| 300 B, 3,000 neighbors, link evicted and key cached | 1,321-1,465 | 2,617-2,731 | 829-1,226 |

The first contact adds one X25519 agreement on each side. All of this is below the roughly 5 us of a datagram and 30 us of
a wake-up, so the number of datagrams matters more than further tuning. That is why acknowledgments wait up to 24 ms for
reverse traffic, and why timers are an ordered set with exact removal: a heap with lazy deletion would wake the process
for every retransmission timer that was already cancelled.

## Decisions

The alternatives below were rejected by reasoning, not built.

- **Packet numbers.** One node-wide counter makes nonces safe across eviction, but its numbers are sparse on each link, so
  a bitmap cannot be the replay window. A link therefore starts at the node-wide counter and then counts by one.
- **Two values per evicted neighbor.** The highest packet number alone stops replays but not a retransmission, which has
  a new number. Using it as the sequence too would acknowledge segments that never arrived. The mark keeps both in
  18 bytes, 2.7 MB for 150,000 peers (extrapolated), and a link can be evicted at any idle moment.
- **One sequence for all lanes.** A sequence per lane triples the acknowledgment and timer state of every link. With one,
  priority applies when a segment is filled. The price: a lost bulk segment delays that neighbor's control frames by one
  retransmission, and a control frame can wait up to a round trip for the congestion window.
- **The base sequence in every segment** replaces a reset message and its own loss cases.
- **Timestamp echo** gives a round-trip sample for retransmissions too. Samples are clamped, because one that spans a
  process pause would otherwise slow failure detection for a whole site.
- **Introduced links are keyed by exchange key.** The first design keyed them by address. A process with two addresses
  would then have two links with one key and overlapping packet numbers, which repeats nonces.
- **Introduced links have a handshake.** Without the directory or a shared clock, nothing else distinguishes a first packet
  from a replay by a process that ended long ago.

## Detours

The first version let only the sender of a segment search for a relay. The test with the directions 1 to 0 and 2 to 1 cut
showed the gap: data from 0 arrives directly, acknowledgments need relay 2, and no probe from 0 can pass through 2. The
sender reported a healthy neighbor as unresponsive. A receiver now searches too, when a segment that it has acknowledged
arrives twice more.

A probe is a separate small packet rather than a copy of the data. That costs one more round trip, but a dead neighbor
draws at most about 20 small probes from a sender before it gives up. Simulated, on a local network: a detour is in use
before the report at 250 ms, and a dead neighbor costs at most 60 datagrams in total, relayed ones included.

## Not measured

Real sockets, competition between links at a bottleneck, and how often an overloaded neighbor starts a needless search
(it takes a stall of about 70 ms).
