# The dense cluster, and the length of a batch

256 node processes and their applications share 20 cores of an idle 32-core AMD EPYC virtual machine, over loopback. Every figure is measured, and every
delivery was checked. Values that are separated by semicolons are runs that alternated with those of the other systems.

```sh
listcast bench --nodes 256 --groups 20000 --replicas 3 --write-quorum 2 --node-cpus 0-14 --driver-cpus 15-19 \
  --phase rate=20000,duration=3s --phase rate=20000,duration=10s --phase rate=82000,duration=60s --phase rate=100000,duration=60s
```

## A regression from the slice's batch interval

While its machine is short of CPU, a primary waits up to 20 ms between batches. That was chosen on the slice, where a batch then has 10 to 25 sends.
Here it has about 150, and the wait saved no CPU. Phases of 7 s, with thin link-time optimization; other changes lie between the two commits too.

| Deliveries/s | 30c52a8: p50, ms | p99 | 377898e, with the interval: p50 | p99 |
|--:|---|---|---|---|
| 568,000 | 20; 19; 19 | 36; 35; 36 | 27; 26; 28 | 47; 45; 47 |
| 683,000 | 22; 21; 24 | 42; 40; 42 | 31; 30; 30 | 50; 49; 51 |
| 777,000 | 26; 22; 30 | 50; 42; 72 | 31; 30; 31 | 51; 50; 50 |

The interval now ends after about 64 inputs. That was measured only together with the profile-guided build, below.

## Against NATS and earlier versions

Commit 34ae2a8 is built with `deploy/build-with-pgo`, and the older ones and the driver of NATS with `cargo build --release`. NATS JetStream 2.9.10 is Debian's build, without
fsync or catch-up. Bold rows are the highest rates tried whose median p99 is under 50 ms.

| System | Deliveries/s | Phase, s | p50, ms | p99, ms | Deliveries per CPU-second, median |
|---|--:|--:|---|---|--:|
| 34ae2a8 | 190,000 | 10 | 2.6; 2.7; 3.1 | 15; 19; 20 | 13,700 |
| | 779,000 | 60 | 24; 25; 27 | 40; 41; 51 | 47,100 |
| | **950,000** | 60 | 27; 26; 36 | 47; 42; 100 | **55,100** |
| NATS | 190,000 | 20 | 1.6; 1.4; 2.1 | 14; 15; 20 | 13,200 |
| | 257,000 | 60 | 2.6; 2.3; 3.7 | 37; 23; 44 | 16,200 |
| | **304,000** | 20 | 4.5; 4.0; 4.7 | 72; 38; 41 | **18,400** |
| bfec22c | 190,000 | 10 | 9.7; 11; 11 | 25; 26; 26 | 12,500 |
| | **399,000** | 30 | 19; 21; 21 | 33; 45; 38 | **24,700** |
| | 494,000 | 30 | 22; 23; 25 | 40; 56; 121 | 29,100 |

A second machine of that type ran these. There the driver of NATS had thin link-time optimization, and its third run was ended by a timeout of 100 s before it reported.

| System | Deliveries/s | Phase, s | p50, ms | p99, ms | Deliveries per CPU-second, median |
|---|--:|--:|---|---|--:|
| NATS | 304,000 | 60 | 16; 29 | 129; 270 | 18,400 |
| | 362,000 | 20 | 38; 35 | 238; 344 | 21,400 |
| c2a8405, the baseline | **28,000** | 6 | 2.1; 3.3; 2.1 | 24; 27; 15 | **2,700** |
| | 56,000 | 6 | 5.1; 32; 15 | 121; 242; 131 | 4,000 |

| 34ae2a8, as a multiple of | Deliveries/s | Per CPU-second |
|---|--:|--:|
| NATS | 3.1 | 3.0 |
| bfec22c | 2.4 | 2.2 |
| c2a8405 | 34 | 21 |

The rates are far apart, so these ratios are coarse. At the same low rate, listcast and NATS cost the same, and NATS has the lower p50. The driver may limit NATS: in the phases
that failed on the second machine, its own schedule was 80 to 238 ms late at the p99.

## A million groups

Commit 34ae2a8, on the first machine, in phases of 10 s.

| Sends/s | 1,000 groups: deliveries/s | p99, ms | 1,000,000 groups: deliveries/s | p99, ms | Acknowledged, % |
|--:|--:|---|--:|---|---|
| 60,000 | 552,000 | 32; 35; 35 | 578,000 | 62; 44; 60 | 100 |
| 80,000 | 735,000 | 36; 38; 36 | 767,000 | 180; 295; 135 | 99.998; 99.975; 100 |
| 100,000 | 920,000 | 41; 46; 41 | 908,000 | 7,209; 1,278; 3,277 | 99.40; 99.98; 99.78 |
| 120,000 | 1,105,000 | 49; 63; 47 | | | |

**The target of losing under 20% is missed.** Within a p99 of 50 ms, the loss is at least 48%. At 80,000 sends/s a delivery takes only 11% more CPU, but
[moderation](wake-up-moderation.md) keeps the cores busy at any high rate, so that understates it. No other design was tried.
