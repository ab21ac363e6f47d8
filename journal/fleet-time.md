# Where the fleet's time goes

## Questions

1. On a tenth of the fleet with slowed machines, a retained backlog and a destroyed machine: which rule refuses the sends that [the last tenth](slowed-tenth.md) lost, and what do the slowest deliveries wait for?
2. On the whole fleet: how long does the main job take beside the least that these machines allow, and why are the last machines last?

One machine cannot answer these, because it has no tunnel, no slow neighbor and too few peers for cold keys. `listcast bench fleet report` now prints each step's duration for half, 90% and all of the machines,
and the shares of their time, with the machines ranked by the p99 of the deliveries to them.

No tenth met all targets. The whole fleet ran anyway, because the second question needs its size: the tenth has a hundredth of the pairs of a peer and a primary, and a tenth of the directory's changes.

## The table

One run of `bench/fleet.sh` at commit 95ccffee, profile-guided: 150,123 nodes and 3 million groups on 489 virtual machines of 4 cores. It preloaded 30 GB in segments of 16 MiB, and retained every later message.
The main job is 500,000 sends/s for 90 s, with 2% churn, ten sends a second to 40,000 members, and a burst of 50,000 joins. All 1.34 billion deliveries were right. Figures are measured, and the limits are calculated from them.

For requests, the three times are the p50, the p99 and the p99.9. For the other rows, they are when half, 90% and all of the machines had finished. The shares are of the time of all cores of the first 90% of the machines.

| Phase | Limit | Half; 90%; last | Computing; sending; disk; stolen; waiting, % | Waiting for | Why the last were last |
|---|---|---|---|---|---|
| **A send, from call to delivery** | 11 ms; p99 60 ms | **82 ms; 967 ms; 5.9 s** | 20; 49; 1; 4; 26 | The next datagram. A woken node waits 1.2 ms for a core | Slower machines, and three overloaded primaries: see below |
| The same, to its acknowledgment | The same | 72 ms; 721 ms; 6.4 s | The same | | The same |
| The last of 40,000 members | 19 ms; p99 70 ms | 3.5 s; 14.9 s; 15.9 s | The same | | Each such send reaches the slowest machine |
| A send at half load | 7 ms | 36 ms; 160 ms; 328 ms | 16; 40; 1; 4; 39 | The next datagram | The last 2% of the machines have twice the p99 |
| Starting the nodes | 38 s | 121; 129; 159 s | 27 busy; 0; 2; 71 | Admission by the controllers' leader: 1.4 s per node, against 0.08 s for the directory | Waiting too: they were 29% busy |
| Creating the groups | 7 s | 14.7; 14.9; 21.7 s | 50 busy; 1; 4; 45 | Not separated | Slower machines: 20% stolen |
| Preloading 30 GB | 33 s | 52; 53; 81 s | 64 busy; 1; 9; 26 | Flow control: it is an overload | The last is one of the four saturated machines |
| Absent members fetch 64 GB | 13 s | 25; 27; 29 s | 52 busy; 1; 4; 43 | Not separated | No difference in their load |

**Computing** is the nodes in user space (14) and the applications (6). **Sending** is the nodes in the kernel (13), which includes their context switches, and other programs (37), which are mostly the machines' network tunnel and the
kernel's threads. **Disk** is idle time with a thread waiting for it. Only *busy*, the sum of the first two, is known for the last four rows. The admission's times are medians of 5,237 nodes in the first 20 s.

### How the limits are counted

- **A send** needs four hops and a sync: to the primary, to a backup and back, and to the member. Under the full load, a probe's round trip between two machines had a p50 of 5 ms and a p99 of 54. The limit is two median round trips and
  1 ms for the sync, and for the p99 one slow and one median round trip. At half load, the round trip was 3 ms. A large group adds three hops of relays.
- **The floor**, a program with the same datagrams and no protocol, is no limit at this size. At full load it had a p50 of 96 and 100 ms, and over 1% of its deliveries had not arrived 1.5 s after its load. At half load it had 49 and 442 ms.
  It still bounds the CPU time: 67 µs per delivery, against 94 for the nodes and 21 for the applications, so 1.7 times.
- **The start** is one leader's [4,000 handshakes a second](moving-roles.md) for 150,000 nodes.
- **The other steps** have their busy time spread over all cores. That is the limit for the work as it is done now, not for the least work.

### Why the last were last

| Machines, by the p99 of the deliveries to them | Delivery p50; p99, ms | Their own sends' p99, ms | The application's own delay, p99, ms | Run queue, ms | Stolen; idle, % | Deliveries/s each |
|---|---|--:|--:|--:|---|--:|
| The best 244 | 80; 672 | 360 | 25 | 1.1 | 4; 27 | 11,100 |
| The next 196 | 82; 868 | 492 | 59 | 1.3 | 4; 26 | 11,300 |
| The next 39 | 84; 1,212 | 836 | 164 | 1.6 | 7; 24 | 11,500 |
| The last 10 | 143; 3,473 | 9,437 | 5,898 | 9.1 | 13; 17 | 10,800 |

The last ten had no more work. Four were 93 to 95% used, and even their applications ran seconds late. Three were 84 to 88% used, with 9 to 39% stolen. Three had idle time and many failed sends, so they waited for others.

The best machines' p99 is nearly twice that of their own sends, because they also get the messages of slow senders. 0.056% of the sends failed. The logs that were kept name the primary of 18,134 of the 22,510 refusals as `overloaded`:
twelve primaries had all of those, and three had over 80%. Those three [had just taken over their shards](slow-hosts.md).

## What stands in the way

The p99 is 16 times its limit and the p50 seven times, so the aim of twice the limit is far off.

| Part | Measurement | What would change it |
|---|---|---|
| The tail: a saturated host delays its own senders and members | The last 2% above. The busiest of them had no primary | Nothing in the protocol, since a member cannot move. Only less CPU time per delivery gives such a host slack |
| That CPU time is mostly per datagram and per wake-up | Sending has 49 of the 69 busy points. A send takes 16 datagrams, of which 11 are its deliveries | Several peers in one process, or one datagram per host instead of per member. [Neither is built](fleet-cpu.md#what-stands-in-the-way) |
| A busy shard's successor is overloaded at once | Three primaries had over 80% of the logged refusals | Agreeing keys before the handover, or splitting busy shards. ffb42c33, after this run, removes only the key agreements for multicasts |
| The median | 82 ms, of which the network has about 11. Each wake-up adds about 1. It is 36 ms at half load | A busy primary keeps its batches up to 20 ms apart. The rest was not attributed then: see [the stages of a send](send-stages.md) |
| The start | The machines were 71% idle, and waited for one leader | Admitting a host's nodes in one request. Removing repeated requests cut the start only from 170 to 156 s. The simulator, without CPU time and directory transfers, had predicted 55 |
| Overload | Offered 750,000 sends/s, 700,000 were acknowledged. Offered a million, 626,000, with the median machine at 93% | Key agreements rose from 0.8 to 4.5 per send, probably as late primaries left the multicasts to the senders. The earlier run kept 696,000, without a backlog |

The controllers kept one leader through the main job. During the preload's overload, a leader lost its majority four times within 30 s, and once more at twice the peak. So [that fix](moving-roles.md) is not complete. Every delivery was still right.

## The tenths before it

50 machines of 4 cores with 300 nodes each, a padded directory, 3 GB preloaded and every message retained. Every twentieth machine lost 30% of its CPU time on purpose. Each row is one run of 60 s at 50,000 sends/s with churn and the join burst.

| Build | Acknowledged, % | p50; p99, ms | The floor's | Last of 4,000, p99, s | Key agreements per send |
|---|--:|---|---|--:|--:|
| 43de16c0 | 99.998 | 42; 336 | 18; 112 | 1.3 | 2.3 |
| The same machines and build, with `--primary-multicast` | 99.995, and 99.69 in the 15 s before | 33; 225 | 23; 121 | 5.2 | 0.2 |
| b0f59f44, on other machines, of which five lost 41 to 62% to the hypervisor | 99.989 | 34; 655 | 22; 131 | 14.7 | 0.4 |

The second row made [the primary the source in large clusters](multicast-source.md#large-clusters). The refusals came from a few busy shards on saturated machines, which led to [the changes for slow hosts](slow-hosts.md).
The floor runs for 6 s, and so meets fewer of the hypervisor's pauses than the run does.

The sends that end as unknown with `invalid_request` are explained: the benchmark replaces a killed node at the same address, and the old client reports that it has found another peer.

## A failed attempt

The first attempt had 500 machines, and eleven of them could not reach some of the others. All 150,000 nodes became ready in 165 s. But most drivers then waited, apparently for the peer IDs of those machines, which they exchange directly.
The run was repeated without the eleven, with 307 nodes on each machine and shorter phases. The driver still waits for `--setup-timeout` in that case, instead of naming the missing links before it starts any node.
