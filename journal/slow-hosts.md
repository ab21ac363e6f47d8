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
| A slow primary kept multicasting for its senders | It stops while its commits are 50 ms late. That rule [was later removed](tenth-0.6.0.md#a-late-primary-keeps-its-multicasts) |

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
| 330 refusals in one episode | A busy shard left a slow host, and its new primary was up to 600 ms late for 3 s, until it was replaced too. Three other new primaries were slow for 1 to 2 s. See [below](#why-a-new-primary-is-slow) |
| The last of 4,000 members waited 14.7 s, on one of the five machines, until the load ended | Probably one missing message: its member waits three round-trip timeouts, which include its own host's delay. That wait is now at most 1.5 s, which no fleet run here has tested |
| A primary that reported 87 to 250 ms kept its role | Nine hosts had reported half as much within 45 s, most of them only briefly. A shorter memory was not tried, since each move costs a busy shard seconds |

## Why a new primary is slow

The logs of that run show 29 changes of a primary under load. In 24 of them, the new one logged no round trip of 400 ms in its first 4 s, and at most 31 refusals. The other five had two causes.

### It was on a host that was known to be slow

The controllers avoid at most 11 of 50 hosts, and a further verdict evicted the earliest. Brief verdicts on healthy hosts so evicted hosts that were still slow. An evicted host has no primary, so balancing prefers it.
The evictions are calculated from the logged verdicts, and the rest is measured:

| Machine | Evicted in second | Got a primary in second | Result |
|---|--:|--:|---|
| 1 | 129 | 133 | Replaced again after 19 s, at 1.3 s of latency |
| 4 | 131 | 138 | Replaced again after 70 s, at 1.0 s |
| 24, with about 60% stolen | 133 | 149 | A round trip of 622 ms, and replaced after 1 s |
| 38, with about 60% stolen | 151 | 157 | A round trip of 1.9 s, 260 refusals, and replaced after 4 s |

The four machines with the most stolen time had two verdicts each, and ten of the eleven others had one by second 149. **A host with one verdict is now evicted first.** A host with two is listed twice, so the next leader knows it too.
With the same verdicts, machines 24 and 38 stay listed (calculated), and 1 and 4 do not. The controllers' model shows the rule across a change of the leader. No fleet run has measured its gain.
A longer list was rejected on paper: each avoided host gives another one a second primary.

### It lacks the keys of its members

A busy shard of the tenth has about 10,000 members that report or send within seconds, and one of the full fleet over 35,000 (simulated). Their reports wait in [a queue](admission-control.md#reports-between-the-calls), so those agreements use only spare time.
But the primary also multicast from its first call on, and each copy to a new member made an agreement ahead of the waiting calls. [The rule against that](multicast-source.md#large-clusters) stops the multicasts only from 5,000 agreements a second, which a slow host does not reach.
**A new primary now leaves the multicasts to the senders for 2 s.** The price is that a slow sender can delay its group during that time.

`fleet new-primary` offers only the busiest group's shard its 1,500 to 1,900 sends/s, and hands it over. A key agreement costs 35 µs times the divisor. Each run checks every delivery.

```sh
cargo run --release -p listcast-sim -- fleet new-primary --peers 15000 --hosts 50 --groups 300000 --rate 50000 --core-divisor 5 --seed 1
```

| Simulated | p99 in second 1, ms | In second 2 | In second 3 | In second 5 | Verdicts on the successors |
|---|---|---|---|---|---|
| The tenth with seeds 1 to 3, before | 176; 178; 234 | 130; 137; 145 | 87; 39; 66 | 136; 191; 149 | 2; 2; 2 |
| With the 2 s | 97; 93; 100 | 64; 59; 63 | 23; 21; 20 | 15; 13; 10 | 0; 0; 0 |
| 150,000 peers with divisor 3 and seed 1, before | 140 | 29 | 21 | 22 | 0 |
| With a prototype of the 2 s | 95 | 32 | 21 | 25 | 0 |

Before the handover, the p99 was 6 to 7 ms. No send failed. Holding the multicasts for only 400 ms, after a split with divisor 4, gave 517 ms in the worst second, against 716 without and 509 with 2 s.

The tenth's worst episode, with 808 refusals, was probably of this kind: the new primary's machine went from 68% busy to 86 to 90%. That is not confirmed, because the machine was destroyed later with its nodes' logs.

### In the full fleet

One run on 489 machines had neither change (measured). Its logs are partial, and show 18,134 refusals of 13 primaries. Three successors had 84% of them:

| Shard | Refusals | The new primary |
|--:|--:|---|
| 509 | 5,711 | Was the shard's third within 5 s. It shed load 14 times in 18 s, and calls took up to 3.5 s. The fourth shed load for 2 s |
| 500 | 4,083 | Shed load five times in its first 4 s |
| 859 | 5,377 | Shed load once at its start, and again refused sends almost a minute later. So a cold start explains at most a part |

Shard 509 resembles the simulated primary without spare time [below](#what-stands-in-the-way). The logs have no counts of key agreements, so that cause is not confirmed. They also have no verdict from that minute, so they do not show why the third primary stayed.

### Wrong guesses

- **Cold rows, call histories and the scan of all groups.** 400 real nodes on two cores had one shard with 6,000 groups, 1,000 sends/s and every message retained. A handover stalled it for 274 ms, and a failover for 421 ms.
  In the next second, the slowest delivery took 42 and 41 ms, as before them (measured, one run).
- **Reminders and fetches.** While the simulated primary sheds nothing, it sends up to about 160 reminders and gets up to 130 fetches in 200 ms, beside up to 1,600 agreements.
- **The spread of the directory.** The simulated successor saves about the shard's usual number of sends within the first 200 ms, also among 150,000 peers.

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
- **A new primary's key agreements** fill its thread for about 2.5 s on the tenth with divisor 5. With 150,000 peers and divisor 3, it still made 7,500 a second after 5 s, which is 80% of its time (simulated).
  Backups that agree the keys ahead would remove that, at four times the agreements and their memory. That was not built.
- **A new primary without spare time stays overloaded.** Shedding a new sender's call costs an agreement too. With 150,000 peers, shards of twice the size and divisor 4, the successors shed up to 17,000 requests a second and
  saved under 1,000 sends. Five peers led the shard within 6 s, and 7 to 21% of the sends failed (simulated before the 2 s, one run). With shards of the default size and divisor 3, nothing was shed.
- **Hundreds of small senders** are refused from 1.5 s after a primary's commits begin to queue, which can precede its replacement.
- **Handovers for 15 ms.** On busy hosts the sensitive verdict moved up to six healthy primaries within 3 s, until they filled the limit of an eighth of the hosts.
