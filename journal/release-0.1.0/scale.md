# Scale

Measurements of release 0.1.0. [Performance](../../docs/performance.md) has the current figures.

`listcast-scale` runs the production peer, encryption included, at up to 150,000 peers in one process. **Every figure here
is simulated** unless it is labelled otherwise, and comes from one seed. Every run checks each delivery: content, order,
no duplicate, none missing. `cargo test -p listcast-scale` runs a small version of each scenario and asserts counts.
[large-groups.md](large-groups.md) covers groups of 40,000, and [fleet.md](fleet.md) real machines.

**Figures are from commit `dbdbb70`** unless they name another. That is then the commit that recorded them, and they were not rerun.

**No run has the whole reference load** of 150,000 peers, 3 million groups and 500,000 sends/s, which would not fit one
machine's memory. The fullest has a fifth of that rate, and the full load per peer runs on 3,000 peers.

## The model

- Each peer has a 100 Mbit/s link. A round trip takes 1 ms in a site, and 30, 60 or 80 ms between sites. A host has up to
  150 peers. An fsync takes 1 ms. Only full queues lose datagrams.
- **Computing takes no simulated time**, so the latencies are those of the protocol, the links and the disks, and overload
  of the CPU is not covered. CPU shares are measured around the peer's calls, on machines of different speeds, and include no system call.
- Churn is half departures and half arrivals, among all peers. Three quarters of the departures are kills, and a quarter
  are for good. A failed send counts as an infinite latency for each member.
- The set-up hands the directory to the peers by pointer. After it, deltas and snapshots travel through the protocol.

| Run | Peers | Sites | Groups | Sends/s | `cargo run --release -p listcast-scale --` |
|---|---|---|---|---|---|
| A | 150,000 | 1 | 1,000,000 | 25,000 | `series --peers 150000 --groups 1000000 --rate 25000 --members 40000 --large-sends 10 --simultaneous-senders 10 --changed-groups 20000 --burst-seconds 2 --grown-members 100 --phase-seconds 5 --percentages 0,2` |
| B | 150,000 | 3 | 300,000 | 10,000 | `series --peers 150000 --sites 3 --groups 300000 --rate 10000 --members 40000 --large-sends 20 --simultaneous-senders 50 --changed-groups 50000 --grown-members 40000 --phase-seconds 10` |
| C | 3,000 | 1 | 60,000 | 10,000 | `churn --peers 3000 --groups 60000 --rate 10000` |
| D | 150,000 | 1 | 200,000 | 100,000 | `churn --peers 150000 --groups 200000 --rate 100000 --phase-seconds 4 --percentages 0,2` |

A serves only the page on large groups. This page's B has `--members 1000 --large-sends 1 --simultaneous-senders 1
--phase-seconds 5`. With `--threads 4`, A takes 22 minutes and 42 GB, this page's B 24 minutes and 29 GB, and D 10 minutes
and 31 GB.
`--plot FILE` writes the latency curves.

## Stateless relays

`relay --groups 3000000` (15 minutes on one thread, 24 GB): a peer without storage is the only path between the shards and three members.

| | Target | Result |
|---|---|---|
| The relay's heap after 1,000 and 3,000,000 groups | within 1 MiB | 21.6 and 16.3 KiB |
| After a restart | no set-up | 9.6 million datagrams relayed, no failed send |
| An idle membership | 200 bytes | 187. It varies from 170 to 197 with the load of the hash table (`d3cb9f7`) |

## Churn

| | Target at 2% | None | 2% a minute | 10% a minute |
|---|---|---|---|---|
| p99, D | 20 ms; 1.25x | 7.4 ms | 7.4 ms | |
| p99, C | 20 ms; 1.25x | 7.3 ms | 7.3 ms | 7.4 ms |
| p99, B | 200 ms; 1.25x | 182 ms | 182 ms | 182 ms |
| p99.9, D | 1 s | 9.5 ms | 9.6 ms | |
| p99.9, B | 1 s | 184 ms | 184 ms | 497 ms |
| Sends acknowledged, B | 99.9% | 100% | 99.998% | 99.996% |
| Datagrams per delivery, C | 1.2x | 2.07 | 2.02 | 2.09 |
| Datagrams per delivery, D | 1.2x | 2.64 | 2.77 (1.05x) | |
| Datagrams per delivery, B | 1.2x | 4.28 | 5.78 (**1.35x**) | 7.82 |

Churn of 2% adds about one datagram per peer and second, whatever the load: each second's directory changes fit one. B
misses the datagram target because it carries 2% of the load.

**Short phases understate that cost.** B's phases here last 5 s, and D's 4 s. With B's full command and its phases of 10 s, churn of 2%
adds 1.5 datagrams per peer and second. Datagrams per delivery are then 4.26, 6.57 (**1.54x**) and 13.4, and p99.9 at 10% is 622 ms.
The p99 is the same.

![Latency percentiles of run D](images/scale-full-size.svg)
![Latency percentiles of run C](images/scale-churn.svg)

## The loss of a site

The `churn` and `series` scenarios end by killing the leader's site, which is a third of the peers. No survivor is marked
down in the table's runs. The smaller runs are `churn --peers N --sites 3 --groups 1000 --rate 200 --phase-seconds 2 --percentages 2`.

| Peers | Every shard serves | All are marked down | p99 of the sends meanwhile | The new leader: datagrams/s | Its CPU |
|---|---|---|---|---|---|
| 1,000 | 3.1 s | 3.2 s | 3.0 s | 3,200 | 3% |
| 10,000 | 4.2 s | 4.3 s | 4.1 s | 13,000 | 15% |
| 150,000 (B) | 9.0 s | 13.2 s | 3.9 s | 65,000 | **144%** |

One thread does not have 1.4 cores, so a real recovery at full size takes longer.

With the smaller runs' command, every shard serves after 5.3 to 5.7 s at 30,000 peers (seeds 1 to 4), and after 5.4 s at 150,000.
That last run reports one survivor as marked down, because the figure also counts a peer that was draining at the loss and then restarted.

![Latency percentiles of run B](images/scale-site-loss.svg)

## Join bursts

In B, 50,000 groups change and one grows to 40,000 members, all within 10 s: 115,000 joins and leaves.

| | Target | Result |
|---|---|---|
| Send p99 before and in the burst | 2x | 182 and 182 ms |
| Join p99 | 1 s | 141 ms |
| Bytes from the primary for a join of 6 and of 40,000 | the same | 510 and 518 |

## Growth

`growth --peers N --sites 3 --start-seconds S` starts with three peers that send throughout, and adds the others host by
host and site by site. No send fails.

| Peers | Started over | All ready | Shards settled | Shards | Primaries per host | The leader receives per peer | Its CPU | Restart of all |
|---|---|---|---|---|---|---|---|---|
| 1,000 | 1 s | 2.7 s | 3.8 s | 15 | 1 to 3 | 11.5 datagrams | 8% | 12.4 s |
| 10,000 | 5 s | 7.8 s | 8.1 s | 156 | 2 to 3 | 11.7 datagrams | 42% | 29.7 s |
| 20,000, one site | 10 s | 12.4 s | 12.6 s | 312 | 2 to 3 | 11.7 datagrams | 58% | 29.2 s |
| 150,000 | 60 s | 60.3 s | 61.0 s | 2,343 | 1 to 3 | 6.5 datagrams | 62% | not run |
| 150,000 | 30 s | 30.7 s | 31.1 s | 2,343 | 1 to 3 | 6.3 datagrams | **101%** | not run |

A restart ends when the shards have settled. With seeds 2 to 5, 1,000 peers are ready after 2.0 s and settled after 3.1 to 3.4 s.
The last two rows have `--offer-directory --skip-restart`, so they leave out the downloads and are lower bounds. Their sites
lead 779 to 782 shards each.

**150,000 peers that start at once all get in** (`--start-seconds 0 --offer-directory --skip-restart`, so without the downloads).
95% are ready after 60 s and the last after 121 s, under one leader. No send fails, but the p99 is 675 ms, because the leader's
link is full for most of the first 8 s. A process accepts 4,000 new neighbors a second and counts the rest in `transport_handshakes_shed`.
They retry after up to 30 s. The table predates this limit.

**A hot shard** splits from 2,000 calls a second if there are more than ten peers per shard, and otherwise from 16,000. With
`hot-shard --peers 1500 --rate 6000`, one shard becomes four on four hosts within 30 s. The busiest primary's output falls
from 6.7 to 1.9 MB/s, no send fails, and the p99 is 54 ms.

## The controllers' load

An idle leader handles 160 to 200 datagrams a second at each of the sizes above.

| The leader at 150,000 peers (B) | Datagrams/s | Sent | CPU |
|---|---|---|---|
| No churn | 164 | 8 kB/s | 0.5% |
| 2% a minute | 1,200 | 80 kB/s | 7% |
| 10% a minute | 4,200 | 380 kB/s | 19% |

**At 1 million peers** (extrapolated), memory breaks first: the directory takes 71 MiB, and reaches the 20 MiB budget at
280,000. Next is the one leader: a site loss would occupy it for about two minutes. Ordinary churn takes half of its core.
A joiner downloads for 7 s.

## Footprint

The resident memory of real nodes with a directory of 150,000, **measured** on 24 processes and an idle 8-core virtual machine, as the
largest of three runs at the end of the load. Another 11 to 12 MiB are pages of the executable and its libraries, which the nodes of a machine share.

```sh
cargo build --release --bins --examples
target/release/listcast bench --executable target/release/examples/padded_node \
  --nodes 24 --shards 2 --groups 1280 --rate 214 --duration 65s    # read RssAnon and VmHWM in /proc/PID/status
```

| Target: 20 MiB | Private | Peak, with the shared pages |
|---|---|---|
| No shard. It may have served the directory | 12.0 MiB, of which 10.6 are the directory | 23 MiB |
| A replica or primary of 640 groups at 107 sends/s | 13.6 MiB | 27 MiB |
| A controller | 15.3 MiB | **61 MiB**, while it receives its snapshot |
| The leader | **35 MiB** | **87 MiB** |

The added peers are marked down, so this leader holds their removal timers instead of their placement index. A node returns
freed pages to the system every 30 s.

**Seeds and the leader grow during a start**, by about 1.7 kB per joiner. Right after a start of 150,000 over 60 s, their heaps
are 129 to 141 MiB, and after one over 30 s, 246 to 254 MiB. A link to a joiner is released 30 to 35 s after its last use.

| Simulated | Target | Result |
|---|---|---|
| Idle under 2% churn (B) | 0.1% of a core | 0.025%, 2.7 wake-ups/s and 3.6 datagrams/s: 0.035% at 30 µs and 5 µs each |
| Ten times the groups (`footprint --groups 200000`) | at most 10x | a peer 0.34 to 0.65 MiB, a primary 5.2 to 28.1 MiB |

## 1,000 real processes

**Measured** on an idle 4-core AMD EPYC virtual machine, with seeds 1 to 3. Here `churn` counts departures alone, so it is twice
the churn above. Each cell has the best and the worst run. All 1.04 million deliveries were right, and none was missing.

```sh
listcast bench --nodes 1000 --nodes-per-host 50 --groups 20000 --driver-threads 4 --base-port 10000 \
  --phase name=warm-up,duration=10s,rate=200 --phase name=calm,duration=30s,rate=200 \
  --phase name=churn-2,duration=60s,rate=200,churn=2% --phase name=churn-10,duration=40s,rate=200,churn=10% \
  --phase name=return,duration=15s,rate=200 --phase name=joins,duration=10s,rate=200,joins=1000
```

| | p50, ms | p99, ms | p99.9, ms | Acknowledged | Datagrams per delivery, against no churn |
|---|---|---|---|---|---|
| No churn | 2.4 to 2.9 | 9 to 13 | 19 to 53 | 100% | 3.1 to 3.6 |
| 2% depart a minute | 2.4 to 2.9 | **47 to 61** | 76 to 100 | 100% | 1.13x to 1.17x |
| 10% depart a minute | 2.8 to 3.4 | 58 to 80 | 90 to 147 | 100% | 1.8x to 1.9x |
| 1,000 joins and leaves in 10 s | 2.4 to 3.0 | 12 to 15 | 24 to 29 | 100% | |

**The p99 at 2% misses both targets**: it is about 5 times that without churn. The driver shares the four cores, and its own
schedule was 12 to 16 ms late at the p99 in that phase, against 1 ms without churn. The burst meets its targets: the send p99 is at
most 1.6 times that without churn, and the join p99 is 25 to 34 ms. `--base-port` keeps a stopped node's ports from being taken.

## Durability

`durability` kills primaries in an idle cluster of 1,000 peers. Only the ring's pings detect that, which is the slowest case.

| Seconds after the kill | Marked down | Serving | Five replicas again |
|---|---|---|---|
| The slowest of 10 | 3.28 | 3.29 | 3.32 |
| A group of 800 | 2.12 | 2.13 | 2.18 |
| A backlog of 64 MB | 1.49 | 1.50 | 7.37 (10.9 MB/s) |

The newest entries are lost if four disks go before the failover. A backlog is lost if all its disks go within one copy,
because a replacement joins only when it has everything. The hundred busiest groups can retain 22 GB each, which no split
divides and which copy in half an hour.

So **a shard with a large backlog has one more replica**, and a write quorum of one more. Large means 4 GiB divided by the
payload limit: 1,048,576 messages by default. The replica needs a further host, and goes when the backlog has halved.

The loss rates are extrapolated from the windows above, for 65,536 shards, 1% of the peers leaving each minute, and a tenth of
those losing the disk.

| Shards lost per year (target: 0.1) | Each copy at the link's speed | Copies share the primary's uplink (`0c58ca7`) |
|---|---|---|
| The newest entries | 0.00011 | |
| Offline members retain a fifth of a day at the peak rate | 0.000005 | 0.00003 |
| Every group retains a whole day at the peak rate | 0.013 | 0.044 |

They do not count the departures that keep the disk. Those receive only what they missed.
