# Slow hosts beside other hosts' sends

## Problem

[A tenth of the fleet](slowed-tenth.md) refused sends as `overloaded`, and its logs did not say why. A node now logs the rule, the shard and the primary of its refusals, and where a call of over a second has waited.
Two further runs on 50 machines, with three of them slowed, showed this (measured, one run each):

| Run | Failed sends | Cause in the logs |
|---|--:|---|
| The senders multicast | 55 | Three primaries stayed for minutes on machines that were 88 to 94% busy, and shed load every few seconds. Their shards had 800 to 1,600 sends/s (calculated), and the busiest one, with 2,070, was fine |
| The primaries multicast | About 2,500 | Three episodes of 1 to 3 s at one primary each. The two long ones ended with its replacement. Most refusals were of busy groups' senders, whose 150 to 175 kB had waited 2 s |

`fleet slowed-hosts` simulates that load with CPU time, and reports the healthy and the slowed hosts apart. Every figure below is simulated, with one seed unless it names more.

```sh
cargo run --release -p listcast-sim -- fleet slowed-hosts --peers 1200 --hosts 48 --groups 8000 --rate 3000 \
    --members 600 --peers-per-shard 30 --healthy-divisor 12 --phase-seconds 5 --seed 2
```

## Causes and changes

| Cause | Change |
|---|---|
| A member waited for a missing message as long as its slowest neighbor was late, up to 2 s per hop. So each send of a slow host held up the later ones of its group | That wait counts the queueing delay only up to the timeout of the site's round trip |
| A sender took its own slow host for a queue that it had caused. Its window fell to 8 KiB, which carries a busy group only up to a latency of 165 ms | With a backlog under 256 KiB, the window grows to twice the sender's **usual rate**, its mean of 10 s, at any latency |
| The slower a primary was, the later it was found: a verdict needed three probes within 3 s, and one at a time is in flight | Round trips that exceed ten times the followers' by 100 ms, for 600 ms without a break, are a verdict too |
| A handover takes three round trips of the old primary | From a latency of 100 ms on, the controllers appoint the successor directly, which fences it |
| A primary with 1 MB/s of entries counted as slowed by its own load | From 16 shards on, only transfers count so. The controllers then have enough primaries to compare |
| Refusals began before the replacement | Up to twice a caller's usual rate only waits for 4 s. So do the senders of a primary that has shed load for under 4 s |
| A pause of up to a second outlasted its primary | It ends with a change of the primary |
| A slow primary kept multicasting for its senders | It stops while its commits are 50 ms late |

Each row adds to the one before. One host keeps 30% of its CPU time, and two keep 70%. The figures are the p99 and the p99.9 between healthy hosts, in ms. Without slow hosts they are 61 and 100.

| Variant | In the first 5 s | In the next 5 s | Replacement of the slowest primary, s |
|---|---|---|--:|
| Before | 5,892; 6,332 | 5,043; 5,643 | Over 4 |
| The shorter wait for a missing message, and a least rate of 256 kB/s | 681; 1,628 | 417; 602 | Decided after 3.9 |
| The earlier verdict | 687; 1,697 | 382; 674 | Decided after 1.9, in effect after over 3 |
| The direct appointment | 565; 1,121 | 378; 607 | Decided after 1.9, with no wait for the old primary |

The first two changes were not run apart. With the [primaries as the source](multicast-source.md), those small hosts cannot carry the budget for multicasts: the p99 without slow hosts was 885 ms, and 115 ms once a late primary stopped.
The first 5 s then had a p99 of 1,611 and 1,772 ms, and the senders on slowed hosts had 3.8% and none of their sends refused.

Sends refused in the senders' model, when a primary takes only 400 of its usual 1,000 sends/s for 3 s:

| Senders | Before | Now |
|--:|--:|--:|
| 1 | 1,660 | 0 |
| 6 or 30 | 0, and over 2,000 after 4 s | 0, and at most 107 after 4 s |
| 300 | 2,722 | 2,717 |

## The tenth with these changes

One run on 50 other machines (measured). The hypervisor took 41 to 64% of five of them, besides the three slowed ones. It acknowledged 99.989% at a p99 of 655 ms, and the floor's was 131 ms. Both miss their targets.

| Observation | Cause |
|---|---|
| The acknowledgments' p99 was 230 to 300 ms on 45 machines, and 1.4 to 1.8 s on the other five | Even the benchmark's driver was 0.9 to 1.1 s late on those |
| 330 refusals in one episode | A busy shard left a slow host, and its new primary was up to 600 ms late for 3 s, until it was replaced too. Three other new primaries were slow for 1 to 2 s. Their cold start is the probable cause, and is not confirmed |
| The last of 4,000 members waited 14.7 s, on one of the five machines, until the load ended | Probably one missing message: its member waits three round-trip timeouts, which include its own host's delay. That wait is now at most 1.5 s, which no fleet run here has tested |
| A primary that reported 87 to 250 ms kept its role | Nine hosts had reported half as much within 45 s, most of them only briefly. A shorter memory was not tried, since each move costs a busy shard seconds |

## What failed

- **A least rate of 256 kB/s for every sender with a small backlog.** It exceeds a small cluster's capacity, and put 3 s of work in flight at the onset of an overload. Opened at once, it also made a shard 800 ms away refuse sends.
- **Counting the submitted sends as the usual rate.** A lasting overload then became usual, and its longest wait rose from 2.7 to 4.2 s. Only answered sends count.
- **A verdict at twice the followers' round trip plus 100 ms.** Flow control holds a saturated primary at 100 to 200 ms, so the busiest one handed over, and the overload test failed with 5 of 16 seeds.
  With the factor of ten, and 500 ms for a busy primary, 4 remained. Those reported just after a burst, when the load was gone but its late samples were not. Now none of the 16 moves a role.
- **Postponing the refusals of the primary's credit from 1.5 s to 3 or 4 s.** The last row above then refuses 0 to 1,500. But a real overload by 256 senders had waits of 3.7 to 4.4 s after its first 5 s, against a limit of 3, with each of five limits on the pauses.
- **Tolerating a backlog of up to 12 MiB that drains within 2 s,** for bursts that a starved caller submits slowly. With niced nodes on two busy cores, 10 of 36 bursts of 8 MB were still refused, against 18 (measured).
  A flood was then refused only after 670 ms. For its first half second, such a burst is an overload in every respect, so one of the two targets must yield.
- **A wrong guess:** that the busiest shards needed a split. They were not the slow ones.

## What stands in the way

- **A host with less CPU time than its deliveries need.** At 30%, the simulated one would need one and a half cores and has one. Its members wait for seconds, and are 2% of a tenth's deliveries.
- **A slow sender that multicasts** still holds up its group for about 400 ms, until the members fetch.
- **The replacement of a busy primary** takes 1 to 3 s in a fleet, so a move can cost as much as it saves.
- **Hundreds of small senders** are refused from 1.5 s after a primary's commits begin to queue, which can precede its replacement.
- **Handovers for 15 ms.** On busy hosts the sensitive verdict moved up to six healthy primaries within 3 s, until they filled the limit of an eighth of the hosts.
