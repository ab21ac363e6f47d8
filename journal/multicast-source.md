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
