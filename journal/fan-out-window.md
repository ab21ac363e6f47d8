# A window for the fan-out of a large group

[A later change](large-group-overload.md) replaced the samples and the minimum below.

## Problem

A sender saw only its own links. Nothing slowed it when the queue was behind a relay, in the members' sockets, or at a primary that multicast for it.

## Design

Members already report the newest message that they know of. For a group with 64 or more live members, the primary takes the median of the last 31 reports. The unreported bytes may equal those that were reported
within one report timeout, and at least 512 KiB, or 256 MiB of deliveries. A message leaves the window after 4 s even without reports.

Sends beyond it wait at the primary, and their senders take turns. One that waits 400 ms beside other senders is refused as `overloaded`. A pipeline waits, and its own node limits it.

Backpressure from hop to hop was not built. It cannot see the last hop, which is unacknowledged.

## Results

400 sends/s of 4 KB for 10 s to 550 members, whose processes had two cores. Measured, one run each. The new build had the single tree of the last section.

| | 0.4.0 | Now |
|---|--:|--:|
| Sends acknowledged | 39% | 66% |
| Unknown sends | 405 | 0 |
| Deliveries/s | 37,000 | 90,000 |
| Deliveries missing 30 s after the load | 98,360 | 0 |

**The latency misses the target of 1 s:** the median delivery took 5 s. A report names the newest message although earlier ones may be missing, which probably lets the window grow too far. That was not isolated.

In the simulator, 240 sends/s to 600 members on hosts with a sixteenth of their speed were still incomplete 60 s later. With the window, 78% of the sends fail, and the last member's p99 is 25 s.

## One tree for all sends

Beyond 50 sends a second, senders multicast over other relays, and members fetch what is merely reordered. With every multicast on the primary's tree, that simulation had 617 fetches instead of 9,835, and a p99 of 19 s.
But a burst of 520 small sends took 400 ms instead of 130, with 133 fetches. So it was reverted. The commit "Let the primary start every multicast to 512 or more members" has it.
