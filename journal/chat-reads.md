# Timestamps, backward pages and unread counts

## Timestamps

The primary reads its clock once per send, and stores the value in the message. So no reader, failover or restore can change it.
The released encodings have no room for a field, so `implement_extended_serde!` writes further variants of an existing `Option`, once protocol version 5 is active. A message grows by 7 bytes.
An index from log positions to times would be smaller, but every reader would need it, also for sealed segments and in a member's buffer.

The CPU cost per send was not measured. The 7 bytes changed the timing of every simulated run, and five scripted tests failed with their fixed seeds.
Three of them also fail for some of the seeds 1 to 8 without the change: `repair_yields…` for seven, `replica_with_a_slow_disk…` and `accepted_loss_spares…` for one each.

## Pages and counts

A group's record has the ranges of the sequences that it retains, without the skipped, purged and replaced ones. So a backward page finds its first sequence in memory and then reads forward, as any page does.
`remaining_count` and an unread count are sums over those ranges. A subtraction of sequences would be wrong after each skip.

Unread counts take one call per shard. A shard answers only for its own groups, and the caller asks again for the rest, which covers a split.

## Figures

Measured once over HTTP on loopback, with five storage nodes, eight shards and a load average near 60 on 32 cores. Each is the median of 60 calls, in which a send took 3.2 ms.

| Call | ms |
|---|--:|
| The newest 50 of 100 messages | 7.6 |
| The newest 50 of 200,000 messages | 7.7 |
| 50 at a random place in the older half, with segments sealed at 4 MiB | 4.9 |
| Unread counts of 1, 300 and 2,000 groups | 3.6, 6.0, 13.0 |
| A [deletion](message-deletion.md) in the short and the long history | 8.3, 8.1 |

Sixty deletions spread over the long history had left every file after 13 s.
