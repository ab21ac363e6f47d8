# No acknowledgments until loss is measured

[loss-redundancy.md](loss-redundancy.md) has replaced the acknowledgments and duplicates that this entry describes.

## Problem

On the slice, 6 of a send's 27.8 datagrams were bare acknowledgments, on a network that lost nothing. Each process judged loss by itself, and
needed 200 acknowledged frames before it trusted the network, and 2,000 after any loss. With 30 deliveries a second it was nearly always
distrustful, and at 1% loss the slowest deliveries still took 6 to 30 s. Every datagram also created a link with queues and an eviction timer.

## Options

From a model of the send path on the slice, at half load: p99; p99.9; slowest, in ms.

| Repair of the last hop | CPU per delivery without loss, µs | 1% loss, the better of two runs | 5% loss |
|---|--:|---|---|
| Fetches and the reconciler only | 130 | 62; 1,885; 3,819 | 1,885; 1,961; 5,879 |
| An ack for each delivery | 155 | 58; 79; 142 | 85; 136; 735 |
| A second copy 10 ms later | 168 | 51; 85; 1,961 | 85; 1,490; 5,653 |

So acks are right under loss and wrong without. At full load they overload those machines, so queueing must never switch them on.

## Decision

- **Loss is a gap in packet numbers**, not a timeout. A late packet fills its gap. Long gaps, gaps after silence, and gaps after a batch that may have
  overflowed the socket do not count. Otherwise a peer that returns from a partition would see a gap from each neighbor, for minutes.
- **The signal has a hop count, not a lifetime.** A lifetime that every packet passes on was rejected by reasoning: among 150,000 processes one always has a bad link,
  so the whole fleet would always acknowledge. With a hop count, a primary affects only its own shard's sends.
- **A neighbor is one record of at most 152 bytes**, kept as long as its process is listed. That replaced the link of an unacknowledged frame, the key cache and the table of
  marks, and no key agreement repeats. Links remain for reliable frames.
- **Every packet has a timestamp**, because without acks nothing else measures round trips.

Simulated, with 300 peers, groups of 10, one shard, 1,000 sends/s and a round trip of 2 ms, from 2 s after the loss begins:

| Loss | Datagrams per send | p99; p99.9; slowest, ms |
|---|--:|---|
| None | 14.4 | 12; 12; 13 |
| 0.1% | 25.5 | 13; 29; 111 |
| 1% | 26.2 | 111; 205; 309 |
| 5% | 27.7 | 430; 1,000; 1,660 |

At 1%, the p99 is that of a lost call, which its sender repeated after 100 ms. For 5 s after a signal, a call is now repeated after one estimated timeout.

Measured on the slice with 3,000 nodes at fa37467, in one run with phases of 15 s:

| Sends/s | Loss | Acks | Datagrams per send | Acknowledged sends | p50; p99; p99.9; slowest, ms |
|--:|---|---|--:|--:|---|
| 5,000 | None | | 15.7 | 100% | 20; 78; 121; 197 |
| 2,000 | 1% | Up to 2 ms of queueing, as shipped | 29.6 | 100% | 16; 94; 410; 2,493 |
| 2,000 | 1% | Up to 5 ms | 31.3 | 100% | 17; 76; 152; 1,697 |
| 2,000 | 5% | As shipped | 35.0 | 100% | 22; 188; 852; 2,366 |
| 5,000 | 1%, from second 7 | As shipped | 18.9 | 99.91% | 29; 655; 2,064; infinite |
| 5,000 | 1% | None | 16.7 | 100% | 26; 279; 1,638; 2,536 |
| 5,000 | 5% | As shipped | 23.1 | 99.7% | 84; 2,097; infinite |
| 5,000 | 5% | None | 22.8 | 88.6% | 352; infinite |

So acks miss the target for 1% loss at 5,000 sends/s: those machines have no CPU time for an ack per delivery. The 65 refusals came in the first 4 s of the loss.

## Duplicates where acks cost too much

Measured on the slice at 5,000 sends/s and 1% loss. All rows but the last are phases of 14 s in one run, in this order, so the call-only and mixed rows
include the recovery from the row before. Without loss, that run had 106; 217; 318.

| Option | Datagrams per send | Acknowledged sends | p99; p99.9; slowest, ms |
|---|--:|--:|---|
| Every recoverable datagram twice, in one system call; loss from second 2 | 26.6 | 99.986% | 168; 319; infinite |
| Twice, with reports every 150 ms and checks after 310 ms | 44.2 | 89.8% | infinite |
| Twice except last hops, with those periods | 34.5 | 92.8% | infinite |
| Twice except last hops | 21.6 | 99.2% | 1,835; infinite |
| Each process chooses acks or duplicates by its own queueing | 28.1 | 99.989% | 279; 459; infinite |
| Twice, as separate transmissions | 29.8 | 99.979% | 184; 369; infinite |
| **Acks until there is queueing, then twice in one system call while the loss lasts** | 30.6 | 100% | 121; 250; 1,868 |

The last row is seconds 45 to 65 of one run with loss from the start. Its first 45 s, with cold keys, had 147; 950; 6,572. A run of that code without loss had a p99 of 76 to 121.
Short periods were a wrong guess: they gave six times the report frames, and late reports caused 180,000 notifications per phase.
A duplicate needs no timer and no second wake-up, so node CPU per delivery rose only from about 195 to 206 µs. Correlated loss, which takes both copies, was not measured.
Duplicates hide gaps, so a missing duplicate counts as a loss. At first a duplicate filled the oldest gap, and a test showed that duplication then outlasted the loss.

## What went wrong

- The simulator charges no CPU time. On the slice at 5,000 sends/s, the acks for 0.1% loss raised p50 from 21 to 115 ms, and at 5% only 42% of the sends were acknowledged.
  Acks now stop while round trips show queueing. Jitter of more than about 16 ms per round trip stops them too (computed).
- A lost ack counted as a late one, and each stretched the retransmission timeout by half, up to 2 s. At 5% loss, 73% of the sends were acknowledged, against 99.7% after the fix.
- A minimum window of 32 KiB under measured loss made status queries time out behind a slow uplink (simulated), so it was removed.
- In a ring partition, a quarter of the last hops were lost for ever, and p99 stayed at 630 ms, the reconciler's time. No gap shows a path that carries nothing.
  A process with a lasting detour now acknowledges all its frames, which gave 13 ms (simulated).
- The MTU fell back after two timeouts in a row. A random seed found a link that was stuck for good: acks of later small segments counted as progress,
  so there never were two. It now falls back at a large segment's third transmission.
- Near full load, a starved primary drew 159,000 retransmissions and 14,000 detour probes in 15 s from 3,000 peers (measured). Each peer was within its own limits.
  From 512 peers on, a silent neighbor now gets about 5 retransmissions instead of 14.

## Datagram size

Always probing for the MTU needs acks, which last hops lack. Splitting a retransmitted segment reuses the reassembly of unacknowledged frames; abandoning it would
lose frames at every route change. On real processes, 2,000-byte sends all timed out at bfec22c with an MTU of 1,280, 1,400 with silent drops, 1,420 over IPv6, and
1,280 over IPv6 with silent drops. Now 404 of 404 sends succeed in each case.

## The cipher

Keeping 5,000 expanded keys would take 3 MB, and 50 MB on a primary, so the key is expanded for each packet. With `aws-lc-rs` that allocates, and its set-up and
clean-up were about 1.4% of a node's CPU time on the slice, without the allocator's share (measured). `ring` expands on the stack.
