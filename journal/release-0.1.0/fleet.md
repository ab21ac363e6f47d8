# On real machines

Measurements of release 0.1.0. [Performance](../../docs/performance.md) has the current figures.

Every figure here is measured, in one run each of commit a2ba0db, with `listcast bench fleet`
([method](../../docs/benchmarks.md#a-fleet)). The machines are virtual, with AMD EPYC cores, 4 GiB a core and an MTU of 1,500. Their
speeds differ by up to 2x. Their traffic goes through a user-space tunnel with a round trip of 2 to 3 ms. Replication is the
default, and the nodes run at a lower priority than their applications.

## The full fleet

150,000 node processes and 3 million groups, three of them with 40,000 members, in one site. The 250 machines had 4 cores and
600 nodes each, so **the fleet had half of the reference's 2,000 cores**. The clock error of a latency is at most 8.7 ms.

**All 99,650,098 deliveries were right, and none was missing.** Three machines were destroyed during the run, and their own
records are in no figure. Unless a row says otherwise, the load is 12,500 sends/s, which is 2.5% of the target. Churn is 2%
of departures and as many arrivals a minute.

| | Target | Measured | [Simulated](scale.md), commit dbdbb70 |
|---|---|---|---|
| Sends/s | 500,000 | **49,000** at a p99 of 53 ms; **120,000** at saturation | No limit: computing takes no time |
| p99, no churn | 20 ms | **24 ms** | 7.4 ms |
| p99, 2% depart a minute | 20 ms; 1.25x | **86 ms, 3.6x** | 7.4 ms |
| p99.9 under churn | 1 s | 295 ms | 9.6 ms |
| Sends acknowledged under churn | 99.9% | 99.9998% | 99.998% |
| Datagrams per delivery under churn | 1.2x | **2.7x** (3.8 to 10.1); 1.06x at the target load (extrapolated) | 1.05x at a fifth of the load |
| 50,000 joins and leaves in 10 s, under churn: send p99 | 2x | 82 ms: 1.0x of churn alone, **3.4x** of no churn | 1.0x |
| Join p99 in that burst | 1 s | 119 ms | |
| A group grows to 40,000 in 40 s: send p99; join p99 | 2x; 1 s | 26 ms, 1.1x; 20 ms | |
| 4 KB to 40,000 at 10/s: last member, p50 and p99 | 500 ms | 109 and 287 ms | 30 ms at most |
| The same under churn | 500 ms | **868 ms and 15 s**; 401 ms for 99% of those deliveries | p99 over three sites: 370 ms, or 1.6 s with members that have just returned |
| p99 of groups of 6 to 15 beside those sends, no churn | unchanged | **45 ms**, from 24 | 7.0 ms, from 6.8, in all small groups |
| Private memory of a node, on one machine | 20 MiB | Median 12.6 MiB, largest 17.2 | |
| Resident memory, with 11.7 MiB of shared code | 20 MiB | Mean **24 MiB**, largest **92** | |

![Latency by phase](images/fleet-latency.svg)
![Throughput](images/fleet-throughput.svg)
![The longest stall in each second](images/fleet-stalls.svg)

| Step | Seconds in the plots | Busiest node, cores | Busiest controller | Result |
|---|---|--:|--:|---|
| Cold start, four nodes at a time on each machine | | | | Settled with 2,343 shards after 231 s |
| Group creation | | | | 50 s |
| 12,500 and 25,000 sends/s | 0 to 50 | 0.20 | 0.01 | |
| Growth of a group; sends to 40,000 | 50 to 120 | 0.26 | 0.01 | |
| Churn, the join burst, and sends to 40,000 again | 120 to 210 | 0.20 | 0.20 | 3,458 departures, half by SIGKILL, a quarter for good |
| 50,000 sends/s; 1,800 peers destroyed at second 245 | 210 to 260 | 0.13 | 0.08 | No failed send. The slowest delivery took 8.2 s |
| 75,000 and 125,000 sends/s | 260 to 290 | 0.26 | 0.26 | 0.9% of the sends failed at 125,000, nearly all as `overloaded` |
| 12,500 sends/s again | 290 to 310 | 0.31 | 0.31 | The backlog was gone after 9 s |

The simulator is three times too optimistic about the p99 without churn, and twelve times with it. Its round trip is 1 ms, it
charges nothing for computing, and its churn is half as fast. Over three sites, where distance decides, it is 8% too optimistic.

```sh
load=max-group-rate=500,rate=12500
listcast bench fleet run --machines "$MACHINES" --machine-index "$INDEX" --secret-file secret --output result.bin \
  --nodes 600 --groups 3000000 --large-groups 40000,40000,100 --driver-threads 2 --create-concurrency 16 --setup-timeout 10m \
  --phase duration=35s,$load --phase duration=40s,$load,grow=39900 --phase duration=20s,$load,large-group-rate=10 \
  --phase duration=40s,$load,churn=2% --phase duration=10s,$load,churn=2%,joins=50000    # and so on, as in the table
```

## Scaling

The two smaller fleets have the reference density: 150 nodes and 3,000 groups on 2 cores.

| Sends/s per machine | 10 machines: p50, p99 | 100 machines | 250 machines of 4 cores | Deliveries per CPU-second, in that order |
|---|---|---|---|---|
| 50 | 8 and 18 ms | 12 and 38 ms | 9 and 24 ms | 1,420; 1,340; 950 |
| 50, under churn | 9 and 27 ms | 12 and 42 ms | 11 and 86 ms | 1,380; 1,260; 580 |
| 100 | 10 and 28 ms | 16 and 58 ms | 10 and 34 ms | 1,800; 1,840; 1,300 |
| 200 | 20 and 82 ms | 80 ms and 1.7 s | 14 and 53 ms | 2,410; 2,540; 1,700 |
| 300 | 78 ms and 5 s | 93% acknowledged | 28 and 164 ms | 3,160; 3,440; 1,990 |
| 500 | 98% acknowledged | 57% acknowledged | 99% acknowledged; 279 ms and 3 s | 4,980; 3,600; 2,820 |
| Highest sends/s in all | 4,700 | 27,000 | 120,000 | |

By extrapolation from the last two, 1,000 machines of 2 cores would carry 100,000 sends/s at a p99 near 55 ms, and saturate at
240,000 to 270,000. In samples about 3 s apart, overload marked no peer down on 100 machines. In the full fleet it marked up to
four down for a moment while the groups were created, and one at saturation.

## Why the targets are missed

**Throughput.** Two cores allow 400 µs per delivery at 500 sends/s. On 100 saturated machines, the nodes and applications got
38% of the cores, or 150 µs, and a delivery cost them 280 µs. The tunnel took 16% and the hypervisor 20%, and the rest went to
the kernel's threads and interrupts. Most of a delivery's cost is wake-ups with cold caches; see
[performance.md](performance.md#sparse-fleet). The slowest machines saturate first, and a send touches about 14.

**Latency.** A delivery takes four trips through the tunnel and an fsync, which is the median of 8 to 9 ms.

**Churn** costs the same at any load: 83 cores and 760,000 datagrams a second in the full fleet. A restarted node downloads the
directory from its own host, which is about 330,000 of those, and every peer receives each second's changes.

**The last of 40,000 under churn.** In the measured build, a member whose relay died with a message waited up to 4 s before it
fetched, or 16 s after signs of overload. That matches the 15 s, but the run has no trace. The primary now
[repairs the hole](../../docs/internals/forwarding.md#who-starts-a-multicast), which takes 0.5 s in the simulator and has not been measured on real machines.

## Three sites

100 machines at 5,000 sends/s, with round trips of 30, 60 and 80 ms. All 10.5 million deliveries were right, and none was
missing. The clock error is bounded only by the round trips.

| Phase | Acknowledged | p99 |
|---|---|---|
| No churn | 100% | 197 ms; the target is 200, and the simulator gives 182 |
| 2% depart a minute, and one send a second to 4,000 members | 99.999% | **205 ms**; 197 ms in groups of 6 to 15 |
| One site cut off for 24 s | 76%, including the senders in that site | Its members wait until it is back |
| The 30 s after it is back | 99.3% | Up to 24 s. All its peers were up again after 29 s |
| 15,000 sends/s | 100% | 426 ms |
| The same, with power loss on three machines | 99.7% | 2.3 s; 201 ms once the load had fallen |
