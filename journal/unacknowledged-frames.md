# No acknowledgments until loss is measured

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

At 1%, the p99 is that of a lost call, which its sender repeated after 100 ms: it has no signal yet.

## What went wrong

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
