# Copies in proportion to random loss

This replaces the reaction to loss in [unacknowledged-frames.md](unacknowledged-frames.md).

## Problem

Two losses within 6,000 packets made a primary, and everybody who answered it, send every datagram twice. On the slice, 0.1% loss cost 30 datagrams
per send instead of 15.6, and queueing made the copies more likely, not less. A nearly saturated fleet whose queues drop a few packets would have doubled its traffic.

## What cannot be proportional

A lost call, reply or append is noticed within a round trip, so repeating only the lost ones is enough. A lost last hop of an idle group is noticed by
nobody until the reconciler's check, after 1.5 s. Any faster repair costs about one datagram per delivery, as an ack or as a copy. At 0.1% loss, those
deliveries are beyond the 99.9th percentile, because about half of the groups send again soon. At 1%, nine in ten of them must be saved. So the cost must rise from nothing to
a copy of each last hop between those rates. Between about 0.2% and 0.6%, p99.9 is the reconciler's 1.5 s (calculated).

## Decision

| Rule | Reason |
|---|---|
| The share of copied last hops rises linearly from 0.2% to 0.5% of estimated loss; that of other frames from 1.2% to 2.2%, or like last hops from a round trip of 50 ms on | The cost of a loss is its repair time |
| The estimate is the count of gaps in 2,048 packets, less one and less its standard deviation | With a fixed margin of two, 0.1% was sometimes taken for more: 15.6 datagrams against 14.3 (simulated) |
| A packet whose one-way delay is 15 ms above its neighbor's minimum counts neither as arrived nor as evidence of a gap | A queue that drops is full, so the packets beside the loss have waited |
| An interval of 100 ms adds at most two losses beyond twice the expected number | A burst is over before copies could help |
| A high share of delayed packets lowers the rate by up to 10 points, and a reply that reports overload by 1.5 | Load raises the threshold, and does not switch copies off: see below |
| Copies end again between 10% and 15% | A policer drops without queueing. At 101% of its rate, copies add at most 25% (a unit test), which is bounded but not zero |

Acknowledging last hops under loss is removed. It remains only for a process with a lasting detour.

## Measurements

The slice of 3,000 nodes at 5,000 sends/s. Each block is one run with phases of 12 to 15 s, which start 8 to 20 s after the loss changes. Keys were not fully warm
(1.1 to 3.7 agreements per send), and other changes landed between the blocks, so compare with each block's own base.

| Design | Loss | Acknowledged, % | p99; p99.9; slowest, ms | Datagrams per send | Of those, copies |
|---|---|--:|---|--:|--:|
| 1. Copies stop if 30 to 50% of the round trips are queued | None | 100 | 131; 238; 382 | 15.8 | 0 |
| | 1% | 100 | 152; 225; 1,886 | 25.3 | 9.2 |
| Every frame copied | 1% | 100 | 180; 270; 2,421 | 28.8 | 13.2 |
| Last hops not copied, once each node had read the switch | 1% | 100 | 246; 1,704; 8,218 | 18.0 | 1.7 |
| At 10,000 sends/s | 1% | 82.3 | infinite | 21.2 | 5.4 |
| 2. Copies stop at 15 to 30 ms of queueing, or at any report of overload | None | 100 | 102; 319; 395 | 15.6 | 0 |
| | 0.1% | 100 | 76; 209; 1,794 | 15.6 | 0 |
| | 1% | 99.997 | 209; 1,606; infinite | 22.6 | 6.4 |
| | 5% | 93.3 | infinite | 21.1 | 0.9 |
| At 10,000 sends/s | 1% | 87.5 | infinite | 15.6 | 0.2 |
| 3. As shipped, but load lowers the rate from the first delayed packet on | None | 100 | 295; 754; 1,041 | 15.7 | 0 |
| | 1% | 100 | 311; 1,737; 4,247 | 21.1 | 4.7 |
| | 5% | 99.6 | 1,835; infinite | 25.7 | 7.6 |
| At 10,000 sends/s | 1% | 97.4 | infinite | 15.8 | 0.7 |
| **4. As shipped** | None | 100 | 78; 172; 280 | 16.1 | 0 |
| 14 s after the phase with 5% | 0.1% | 100 | 96; 213; 2,044 | 16.4 | 0.5 |
| | 1% | 100 | 113; 258; 3,139 | 24.7 | 8.2 |
| The first 8 s | 1% | 100 | 127; 1,573; 3,137 | 21.2 | 4.8 |
| | 5% | 100 | 123; 1,442; 3,111 | 31.6 | 15.3 |
| At 10,000 sends/s | 0.1% | 99.98 | 885; 1,606; infinite | 14.2 | 0 |

Two targets are missed. The slowest delivery exceeds 2 s: at 1% by over a second. The likely cause, not traced, is that a group's check waits for the reports of its latest message, so two lost messages in a row
take two timeouts. And p99.9 holds only once the copies are complete, which takes about 5 s at 1%, not 2 (estimated from the copies of the first 8 s).

## Wrong guesses

- **Stop all copies under overload.** That is design 2, and a trap. Without copies, 5% loss caused 0.7 fetches, 0.7 notifications and 1.5 bare acks per send, nearly all at the primaries.
  They reported overload, which kept the copies off.
- **A primary's round trips show the load.** They are mostly to its four backups. Healthy shards went on copying to the saturated machines.
- **Loss is congestion, on a reliable link.** With a round trip of 160 ms and 1,000 sends/s, appends exceed the unacknowledged lane, and 1% loss shrank the window below their rate.
  The window now tolerates the loss of an eighth of the bytes while the round trip is within an eighth of its minimum.

Simulated, with 100 peers, one shard and that round trip, where p99 is 408 ms without loss:

| Variant | p99 at 1%, ms | p99 at 5%, ms |
|---|--:|--:|
| Every loss shrinks the window | infinite | infinite |
| **Rare loss without a queue does not, and distant calls and replies are copied** | **574** | **1,117** |
| Also 256 KiB of unacknowledged appends instead of 48 | 465 | 797 |

The last row was rejected, because it leaves a slow link without congestion control.

A route that becomes longer looks like a queue until the minimum has followed it, at 0.24 ms a second. After 80 ms more, there are no copies for four minutes.
A faster decay would take a lasting full queue for distance; as it is, one of 40 ms is after 100 s.

## A start under loss

With 5% loss, 3,000 nodes took 75 s to settle instead of 10. The benchmark starts four at a time on each machine, so the slowest admissions add up.

| Cause | Fix | Simulated gain |
|---|---|---|
| Each answer during a takeover doubled the retry delay, so the next lost request cost seconds | An answer resets the backoff | A restart: 1.05 to 0.22 s on average |
| After the loss of a handshake's last hello, the responder rejected all requests until the fifth retry | The first retry repeats the handshake | A join: 0.29 to 0.08 s |
| A redirect doubled the delay too | It no longer does | None by itself, although it was the first guess |

Measured afterwards: 18.8 s.

## Datagram size

A message of 4 KB takes four datagrams of 1,232 bytes, and would take three of 1,452. Segmentation offload is already used in both directions.
With 4 KB payloads at 5,000 sends/s, switching to the larger size during a run gave 50.5 datagrams per send instead of 58.0, and both were overloaded (92% and 97% acknowledged).
It would need a probe per pair of peers, most of which exchange too little, so it was not built. A later run with 1,232 had 59 datagrams, 99.3% and a p99 of 1.6 s.

## One host's loss doubled a fleet's deliveries

On 50 machines at 50,000 sends/s, with primaries as the multicasts' source, a phase of 25 s had 21.9 datagrams per send instead of 15.6 (measured, one run).
Of those, 5.1 were copies, although the nodes measured 3,018 losses in 27 million datagrams. The busiest primary measured none, and sent 128,541 copies.

The wrong guess was that a signal cannot spread to other shards. It applies to everything that its receiver sends in the next 20 ms, and a primary sends to about 200 peers in that time.
The 300 peers of one lossy host make 1,000 calls a second, which keeps 50 primaries copying for a third of the time (calculated). Their members' calls then signal the other primaries.

A process with 1,024 recent packets in its own estimate now ignores signals. So loss only on the paths from a busy primary no longer causes copies: the reconciler repairs it.
A unit test shows the rule. Averaging the signals over a primary's packets was rejected on paper: it needs a second estimator, and members seldom have enough packets to signal at all.
