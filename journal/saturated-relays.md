# Large groups beside saturated hosts

## Problem

In [the full fleet](full-load-fleet.md), a few percent of the machines were saturated, and the last of 40,000 members waited 45 s. The simulator could not show that, because
its processes took no time. `fleet saturated-hosts` now gives each host two cores, which serve its processes in the order of their wake-ups. An iteration costs 20 µs, 3 µs
per datagram and 10 µs per kB. That is multiplied by 4 on a healthy host, for the fleet's other load, and by `--saturated-divisor` on 5% of the hosts.

With 40 members on a host and ten sends of 4 KB a second, a divisor of 25 needs about 85% of its cores, and 50 more than it has (calculated).

The simulation showed three causes:

1. **A slow neighbor stretched every timeout of its parent.** The transport's timeout follows the latest acknowledgment of any neighbor, up to 2 s, and a branch was rerouted at the second timeout.
2. **A slow sender held up everybody.** It had a sequence, but multicast late, and members deliver in order. Each sender also knew nothing about the first hops.
3. **Reroutes fed the overload.** A branch for one saturated host went to another process of that host, up to six times.

## Design

| Question | Answer |
|---|---|
| What shows that a hop is slow? | The time until it acknowledges a branch. It does that in the iteration in which it forwards |
| How long does a subtree wait? | The site's round trip, 40 ms, and four times the median delay of the last 15 acknowledgments. An overload of all hosts raises the median, so it causes no reroutes |
| What is avoided? | The late hop's whole host, for 30 s |
| What if the whole branch is on that host? | One reroute, because the hop may be dead. None once a second hop there is late |
| Who starts the multicast? | The primary, for the sends that take the shared relays: groups of 512 or more, up to 50 sends a second |

A relay keeps its unacknowledged frames, 15 delays and at most 64 hosts, and nothing per group. This replaces the transport's `Stalled` event and the rule for small branches.

## Options

Simulated with 7,200 peers on 48 hosts, 2,000 members, 200 sends and 2% churn, one seed each. Each row adds to the previous one. Latencies are the p99 in ms.

| Variant | Divisor 25: last healthy member | Saturated members | Copies | Divisor 50: last healthy member | Saturated members | Copies |
|---|--:|--:|--:|--:|--:|--:|
| 0.4.0 | 269 | 3,759 | 1.05 | 1,359 | 29,671 | 1.13 |
| Reroute at the median's timeout; any timely acknowledgment clears a host | 191 | 10,588 | 1.18 | 145 | 28,961 | 1.16 |
| Nothing clears a host | 150 | 6,519 | 1.10 | 237 | 34,402 | 1.19 |
| One relay serves its whole host | 227 | 15,894 | 1.13 | 175 | 36,789 | 1.18 |
| The primary is the root | 59 | 5,538 | 1.02 | 102 | 37,143 | 1.02 |
| **Relays inside a host again; a late acknowledgment also ends the transport's reroutes there; 3 s without lateness clear a host** | **86** | **142** | **1.00** | **109** | **16,933** | **1.00** |

- **The first version harmed the hosts that were almost saturated.** Its copies took their members' median from 62 to 505 ms.
- **A wrong guess:** that relays inside a host cost it more than they save. A single relay per host gained nothing, and its death made 60 members fetch instead of 3.
- **The primary as the root** halves the median of the last member, from 64 to 32 ms, mostly because it keeps its links. It sends about 80 kB per message of 4 KB, instead of the list.
- Members on a host that lacks the CPU time for their copies still fall behind without a bound.

## Full size

Simulated with 150,000 peers on 1,008 hosts, 40,000 members, 200 sends, 2% churn and a divisor of 50 on 51 hosts. One seed.

| | p50 | p99 |
|---|--:|--:|
| Last member on a healthy host, for senders on healthy hosts | 46 ms | 218 ms |
| The same for senders on saturated hosts, with the wait of their own call | 0.7 s | 5.7 s |
| Members on saturated hosts | 9.8 s | 69 s |

Members received 1.02 multicasts per delivery. The saturated hosts needed 74 s to catch up after their saturation had ended, at about 2,000 deliveries a second. The cause is not traced.
With 0.4.0, the run was still incomplete 60 s after the saturation, and at that time the scenario printed no figures for such a run.
