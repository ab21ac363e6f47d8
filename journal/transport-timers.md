# The transport's timers and thresholds

These are the values after the transport's rebuild. [transport.md](transport.md), [congestion-collapse.md](congestion-collapse.md) and
[unacknowledged-frames.md](unacknowledged-frames.md) have the experiments behind them, and [the manual](../docs/reference/wire-format.md) has the format.

## Datagram size

A datagram has at most 1,232 bytes, which fits an MTU of 1,280 over IPv6. A link sends a probe of 1,400 bytes after 16 full
segments, and whenever their count has doubled. Once one is answered, its segments use that size. When a large segment needs a
third transmission, the link returns to 1,232 bytes and sends such segments as two fragments.

## Recoverable frames

Calls, replies, appends, replicas' acks, reports and the last hops of a multicast are *recoverable*: their own protocols repair a loss.
They go unacknowledged, except in these cases, where they take the data lane.

| Case | Rule |
|---|---|
| The process measures loss | Gaps of one or two packet numbers stay open for 100 ms, twice within 6,000 packets. It ends after 6,000 packets or 10 s without one. Gaps do not count after 2 s of silence, or for 2 s after one wake-up has read 128 datagrams |
| It has received a loss signal in the last 20 ms | A process that measures loss signals 7. One that has received a signal passes it on, less one |
| A path is cut | The neighbor is on a detour, or in the last 10 s any neighbor has been on one for 4 s |
| The neighbor is busy | Above 32 KiB in 16 ms, or while data frames are queued for it |

A process that measures loss neither signals nor asks for acknowledgments while its round trips exceed their usual time by more than 2 ms on average.
A probe or probe reply is followed by three unused packet numbers, so its loss does not count.

## Retransmission

| Timer | Value |
|---|---|
| acknowledgment, if no reverse packet carries it | 6 to 8 ms; at once on a hole, a retransmission, a half-full window, or a recoverable frame on a link that was unused for 50 ms |
| retransmission timeout | round trip + max(4 deviations, 10 ms) + 8 ms, of the neighbor or its site, whichever is longer; at least the late-acknowledgment delay |
| later retransmissions | that plus 20 ms, twice, then doubling up to four times it, within 0.5 to 2.5 s. From 512 peers on, unless loss is measured, each interval is eight times the last, up to 2.5 s |
| round trip before any sample | 80 ms |
| neighbor reported as stalled, which [reroutes](../docs/internals/forwarding.md#who-starts-a-multicast) small branches of large groups | the second retransmission |
| neighbor reported as unresponsive | 150 ms plus one retransmission timeout (four under loss) without progress, then with backoff |
| sender gives up | 5 s without progress (15 s including its own pauses), or when the directory marks the neighbor down |

The *late-acknowledgment delay* is one estimate per process, of at most 2 s. It rises when a retransmission turns out to
have been needless, and halves every 2 s.

The congestion window starts at 32 KiB and stays between 8 KiB and 1 MiB. It has slow start and additive increase, and
shrinks to 70% on loss. There is no pacing.

## Handshakes and detours

A hello of another cluster or version creates no link. It is logged, and its step 0 is answered by a step 2 that is no larger. Version 1
ignores other versions, so the third repetition of a hello is followed by one in that version's layout, which lacks the two IDs.

After two consecutive timeouts (three from 512 peers on), or two lost acknowledgments, a peer sends probes through relays: those that worked
before, then peers it recently heard from, then random live peers. The first four rounds have three probes, later ones have
one. A process's probes are spaced by 1 ms per live peer of the cluster, within 10 ms to 10 s. While the late-acknowledgment
delay exceeds 100 ms, the spacing grows with its square, up to 30 s.
The first reply selects the relay. While there is traffic on a detour, the
direct path is probed every 2 s. A detour has one relay.

An address envelope is its kind, `MAC(3, kind || rest)` (8), an address (19) and a hello or an introduced packet. The address is the
destination, which the relay replaces by the source. The second to fifth repetitions of a hello also go through relays. An answer takes the
path of its request, and packets take that of the latest handshake. While that is a detour, a direct handshake is tried every second.
