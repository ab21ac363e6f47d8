# Datagrams that carry no send

Measured on the slice at 10,000 sends/s, per send: 0.58 bare acks, 0.24 pings with as many pongs, and under churn 0.57 datagrams of directory deltas.

| Source | Change | Price |
|---|---|---|
| Acks of relays, for groups above 32 members | A list of up to 96 members and 48 KiB in all is sent without relays | More datagrams from the sender |
| Pings | 8 s apart instead of 4 s, from 320 peers on | An idle dead peer stays listed for longer. One with a role is found by its traffic |
| Deltas | From 2,000 peers on, a departure waits up to 1 s for an arrival or a new primary | The same |
| A directory refresh from a random peer for each suspicion | Only after a primary has not answered either | None |

Arrivals do not wait. A sender whose directory lacks one member holds the whole multicast until it has fetched that version.

A batch used to leave early when it filled a datagram, because a larger last hop needed an ack. That is gone: at 45 restarts a second, each peer wakes 11 times in 10 s instead of 19.

The goal was a quarter of the fleet's 760,000 datagrams a second for churn. It is out of reach while every peer learns every key: 2 to 3 kB/s of deltas are
at least two datagrams a second for each of 150,000 peers (computed).

Afterwards, at 5,000 sends/s on the slice (measured): 0.09 bare acks and 0.15 pings per send, and `churn=2%` adds 0.44 datagrams per send.
