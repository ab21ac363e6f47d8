# What the bug fixes cost the main job

Measured on 32 idle cores, alternately, three runs each, with release builds without LTO:

```sh
listcast bench --nodes 64 --groups 10000 --rate 10000 --duration 15s
```

| | 11f5469 | 1872604 |
|---|---|---|
| Node CPU per send, us | 1,108; 1,077; 1,073 | 1,104; 1,124; 1,107 |
| Delivery p99, ms | 5.25; 5.12; 5.12 | 5.38; 5.25; 5.25 |
| Delivery p99.9, ms | 6.9; 6.9; 6.9 | 10.0; 7.0; 8.5 |
| Datagrams per send | 14.0; 13.8; 14.0 | 13.8; 13.7; 13.9 |
| Largest node, MiB | 24.5; 25.0; 25.1 | 26.9; 25.9; 25.8 |

Every send was acknowledged, and every delivery was right. The median CPU is 2.8% higher, which is inside the old build's range. This load is far from saturation, which was not measured.

The same on later code. The host was busy during the first runs, as the time for which the virtual CPUs waited shows:

| | 11f5469 | a239080 |
|---|---|---|
| Node CPU per send, us | 1,199; 1,154; 1,140 | 1,263; 1,241; 1,223 |
| Delivery p99, ms | 10.24; 6.78; 6.01 | 19.45; 8.45; 6.14 |
| Wait of the virtual CPUs, s | 34.9; 7.7; 2.5 | 63.6; 22.2; 0.9 |
| Datagram bytes per send | 6,108; 6,140; 6,149 | 6,170; 6,218; 6,274 |
| Largest node, MiB | 25.1; 25.5; 24.8 | 28.0; 27.3; 26.5 |

Every send was acknowledged, and every delivery was right. The median CPU is 7.6% higher, which is above the old build's range.

The same at the end. The host was busy during the first run of 11f5469:

| | 11f5469 | 13c89f2 |
|---|---|---|
| Node CPU per send, us | 1,173; 1,127; 1,095 | 1,192; 1,183; 1,214 |
| Delivery p99, ms | 10.49; 5.50; 5.38 | 5.89; 5.76; 6.01 |
| Delivery p99.9, ms | 17.4; 7.4; 7.8 | 10.0; 9.2; 10.0 |
| Datagram bytes per send | 6,134; 6,158; 6,168 | 6,272; 6,279; 6,276 |
| Largest node, MiB | 25.3; 24.5; 25.3 | 27.6; 27.8; 26.5 |

Every send was acknowledged, and every delivery was right. The median CPU is 5.8% higher, which is above the old build's range.

A killed shared worker's groups now move after 2 s instead of milliseconds, because the node waits for its acks in case it reconnects. Each `bug-*.md` file has the other costs.

## Under churn

The same method, with 30 departures in a minute, half of them by SIGKILL and a third for good:

```sh
listcast bench --nodes 300 --groups 10000 --rate 2000 --duration 60s --churn 10%
```

| | 11f5469 | 4782db4 |
|---|---|---|
| Node CPU per send, us | 1,978; 1,923; 2,021 | 2,052; 2,248; 2,145 |
| Delivery p99, ms | 3.71; 3.58; 3.97 | 3.77; 4.48; 3.97 |
| Slowest catch-up after a return, ms | 7.7; 50.0; 9.7 | 8.4; 10.2; 9.2 |
| Datagrams per send | 17.80; 17.78; 17.82 | 17.90; 17.80; 17.71 |
| Datagram bytes per send | 6,625; 6,619; 6,630 | 6,834; 6,826; 6,806 |
| All nodes, MiB | 5,027; 5,039; 5,029 | 5,257; 5,246; 5,224 |

Every send was acknowledged, and every delivery was right. The median CPU is 8.4% higher, which is above the old build's range. At a436c5b it was 5.9% higher. Churn causes no more datagrams than before.

Each run takes 9 s longer, because `bench` and `cluster up` now read the kernel's TCP tables before they choose a node's port: about 30 ms per node. A node's own start is not affected.

## The fleet scenarios, for bugs 833 to 844

Simulated, before and after those fixes. The later build also has the other fixes since 7abaeb2. Three figures are for seeds 1 to 3, and a single one is for seed 1.

```sh
listcast-sim fleet SCENARIO --peers 1000 --groups 5000 --rate 500 --sites 3 --seed SEED
```

| Scenario | Figure | 7abaeb2 | After |
|---|---|---|---|
| `traffic` | Datagrams per send | 24.5 | 24.5 |
| `traffic` | p99, ms | 115 | 115 |
| `churn` | Datagrams per delivery at 10% | 3.21; 2.76; 2.98 | 3.22; 2.76; 3.01 |
| `churn` | p99.9 at 10%, ms | 157; 159; 156 | 228; 154; 154 |
| `churn` | All shards available after a site's loss, s | 3.02; 3.04; 3.01 | 2.94; 2.43; 3.02 |
| `churn` | p99 during that loss, ms | 2,313; 2,344; 2,391 | 2,509; 2,310; 2,159 |
| `large-group` | p99 of a stream's last member, ms | 168 | 167 |
| `large-group` | p99 of the small groups alone, ms | 123 | 142 |
| `large-faults` | p99 of the last member under churn, ms | 162; 247; 148 | 321; 168; 148 |
| `large-faults` | p99 of all members with dead senders, ms | 818; 848; 810 | 1,412; 1,438; 815 |
| `large-faults` | Fetches with dead senders | 340; 351; 296 | 1,008; 980; 327 |
| `growth` | All ready, s | 1.81 | 1.74 |
| `growth` | All ready after a restart, s | 2.59 | 2.30 |
| `growth` | kB received per peer in that restart | 57.3 | 67.6 |

Steady traffic and churn cost the same datagrams. With dead senders, both builds have two modes: over ten seeds, the p99 exceeded 1 s once before and four times after.
That is too few runs to show a cost or to rule one out, and the cause of the slow mode was not examined.
