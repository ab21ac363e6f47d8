# The multicast source and the fan-out limit

## Problem

In a dense cluster a send takes about ten datagrams, and none can share: each sender has one or two messages per wake-up. A
primary has hundreds. All figures are measured with 256 nodes and 20,000 groups, as in [many-groups.md](many-groups.md).

## The source

With `--primary-multicast`, a primary multicasts each message itself, and holds its multicasts and replies for up to 10 ms,
in proportion to the members that its last batch reached. Three runs each, with link-time optimization:

| Source | Sends/s | Deliveries/s | Datagrams per send | p99, ms | Deliveries per CPU-second |
|---|--:|--:|--:|---|---|
| Sender | 52,000 | 491,000 | 10.2 | 102; 46; 41 | 28,000 to 28,400 |
| Sender | 56,000 | 531,000 | 10.1 | 61; 56; 53 | 29,900 to 30,000 |
| Primary | 60,000 | 570,000 | 6.2 | 47; 42; 45 | 34,500 to 34,800 |
| Primary | 66,000 | 622,000 | 6.0 | 51; 47; 47 | 36,700 to 37,500 |

An [earlier attempt](wake-up-moderation.md#the-primary-as-the-multicast-source) did not hold the multicasts, needed 8.1
datagrams, and so made the gain look small. Holding only the replies, with the sender as the source, gained nothing (p99 of
90 ms at 54,000 sends/s, against 82 and 193).

The sender stays the default. A primary that is the source sends every copy of its shard's messages, which loopback does not
charge for and a 100 Mbit/s uplink would. The switch was not measured on a real network.

## The fan-out limit by payload size

The default is `min(32, 48 KiB / body length)`. Two runs each at 52,000 sends/s, without link-time optimization, by changing
`ForwardOptions`:

| Limit | Datagrams per send | p99, ms |
|---|---|---|
| `min(8, 48 KiB / length)` | 10.3; 10.2 | 70; 74 |
| **`min(32, 48 KiB / length)`** | 9.7; 10.0 | 143; 58 |
| `min(256, 48 KiB / length)` | 9.8; 9.7 | 46; 68 |
| 256 at any size | 9.7; 9.8 | 59; 51 |

On loopback the differences are within the noise, since every rule sends one copy per receiver. The limit by size stays,
because it is faster on a [limited uplink](forwarding-rule.md#fan-out-limit) (simulated).

## Distant senders

Over three sites with round trips of 30, 60 and 80 ms, the slowest path of a sender's multicast is 150 ms: the reply crosses to the far site, and the message comes back.
The primary now multicasts to a small group itself if the sender's site is 45 ms farther than its own. Simulated, with 3,000 peers and 2,000 sends/s:

| Variant | p50, ms | p99, ms | p99 with 2% churn, ms |
|---|--:|--:|--:|
| The sender multicasts | 78 | 155 | 155 |
| All primaries in the central site | 77 | 136 | 136 |
| **The primary multicasts for distant senders** | 72 | 123 | 133 |
| Both | 65 | 122 | 124 |

The central site would hold three times its share of the primaries, for 9 ms more, so they stay in the two nearest sites.

**The slice does not confirm the gain, and misses the target of 200 ms.** Its 13 or 14 machines in those two sites run at up to 94% of their CPU, and equal runs differ more than the variants.
Measured at half load with churn, one run each, in this order:

| Build | Shards | p50, ms | p99, ms |
|---|--:|--:|--:|
| With it, no link-time optimization | 20 | 111 | 319 |
| 30c52a8, with link-time optimization | 8 | 102 | 217 |
| With it, no link-time optimization; from here on 19 machines | 8 | 109 | 217 |
| Without it | 8 | 143 | 328 |
| Without it | 19 | 147 | 590 |
| With it, and no batch interval under load | 8 | 123 | 442 |
| With it | 19 | 152 | 590 |
| With it, profile-guided | 19 | 111 | 229 |

## Large clusters

From 1,024 live peers on, a primary multicasts the messages of groups under 512 members itself, up to 64 Mbit/s for each process. The senders multicast the rest.

The earlier choice of the sender looked at dense clusters and at a primary's uplink. A sparse fleet has three further reasons against it:

- A sender and a member of a rarely used group have no pair key. That was 1.9 to 2.3 agreements per send in [the full fleet](full-load-fleet.md), or about 8% of the nodes' time (calculated). A primary has the keys of all its members, for their reports.
- A slow sender multicasts late, and the group's later messages wait behind that one at every member. So one slow host delays the deliveries between healthy ones.
- A primary's batch has several messages of a busy group, which share their datagrams and the members' wake-ups.

The budget answers the earlier objection. It is twice the mean of the reference fleet's primaries, and leaves room for the replication on a link of 100 Mbit/s.
A smaller cluster keeps the sender: its peers soon have all keys, and its few primaries would limit the rate.

Measured with two simultaneous clusters on the same four cores of a busy machine, one with `--primary-multicast`. Each had 150 nodes, one shard, and 500 sends/s with at most 10 for one group. Their keys were agreed, so the first reason is not in these figures.

| Source | Datagrams per send | Context switches per send | CPU of the nodes per delivery, µs | p99, ms |
|---|---|---|---|---|
| Sender | 14.5; 14.1; 14.3 | 16.5; 16.0; 16.2 | 117; 87; 87 | 84; 63; 201 |
| Primary | 11.4; 11.3; 11.4 | 13.0; 13.2; 13.6 | 104; 85; 86 | 76; 66; 61 |

The primary took 0.04 cores more. With only 150 members, messages of different groups share datagrams too, which a fleet's do not.

On a tenth of the fleet, at 50,000 sends/s with churn and 5% of the machines slowed. One run each on the same 50 machines, the second with `--primary-multicast`:

| Source | p50; p99, ms | Key agreements per send | CPU of the nodes per delivery, µs | Datagrams per send without churn |
|---|---|--:|--:|--:|
| Sender | 42; 336 | 2.3 | 108 | 15.7 |
| Primary | 33; 225 | 0.23 | 101 | 15.4 |

The guess had been 15% fewer datagrams. With churn there were more, [for another reason](loss-redundancy.md#one-hosts-loss-doubled-a-fleets-deliveries).
Leaving the busy groups to their senders was rejected on paper, because it keeps the second and third costs.

**A new primary has no keys.** In the full fleet it has about 50,000 members. At the full budget, their agreements would take 0.8 cores while it works off the sends that have waited for it (calculated).
So each agreement of the process takes 200 µs from the same budget, and the senders multicast until the members' reports have brought the keys. A unit test shows the rule. A slow host makes too few agreements for it, so a new primary also [starts with 2 s of debt](slow-hosts.md#why-a-new-primary-is-slow).
