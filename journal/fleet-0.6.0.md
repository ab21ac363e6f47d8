# The full fleet with 0.6.0

## Questions

1. How long does the main job take at 150,000 nodes, after this round's changes?
2. Does that fleet return after a restart of all nodes under load, and when?

[A tenth](tenth-0.6.0.md) cannot answer these. The admissions grow with the peers, and the directory's traffic with their square. A tenth runs the same schedule first, to check the scripts and the small segments.

## Method

One profile-guided run of 3f8b5971, on 500 machines of 4 cores with 300 nodes each, and 3 million groups. It preloaded 15 GB with `--seal-size 1MiB`, which gave each of 500 shards 460 segments before the load and 1,300 after it. A day at the peak is about 1,000.
That size also seals many times more often than the default, so CPU time and latency are not comparable with [the earlier run](fleet-time.md). The machines differ too: the hypervisor took 7% here, against 4%.
The benchmark gives the controllers' first leader, and the one after the restart, a niceness lower by 10 than that of the 299 other nodes of its machine. Figures are measured, and the limits are [counted as before](fleet-time.md#how-the-limits-are-counted).

## Where the time goes

The main job is 500,000 sends/s for 80 s, with churn, ten sends a second to 40,000 members, and a burst of 50,000 joins. All 702 million deliveries up to its end were right, and 99.973% of its sends were acknowledged.

| Phase | Limit | Half; 90%; last | Computing; sending; disk; stolen; waiting, % | Waiting for | Why the last were last |
|---|---|---|---|---|---|
| **A send, from call to delivery** (p50; p99; p99.9) | 11 ms; p99 56 ms. The floor's p50 was 65 | **59 ms; 737 ms; 3.2 s** | 21; 45; 1; 7; 27 | The next datagram | Slower machines. The last 2% had 47% stolen and a p99 of 3.5 s. The best half had 459 ms, and the next 40% had 590 |
| The last of 40,000 members (p99) | 70 ms | 7.9 s, and 1.9 s on healthy machines | The same | | Each such send reaches the slowest machine |
| A send at half load (p50; p99; p99.9) | 6 ms | 29 ms; 246 ms; 639 ms | Not separated | The next datagram | The same |
| Starting the nodes | 38 s | 58; 65; 105 s | 50 busy; 1; 3; 46 | Admission | Slower machines: 31% stolen |
| Creating the groups | 6 s | 13.5; 14.0; 16.3 s | 48 busy; 1; 6; 45 | Not separated | Slower machines: 33% stolen |
| Preloading 15 GB | 14 s | 28; 30; 31 s | 52 busy; 1; 11; 36 | Flow control | No tail |
| **Admission after a restart of all** | 38 s | 180; 240; over 380 s | 47 busy; 0; 8; 45 | The controllers | Not traced. Their backoff is up to 30 s |

The leader did not change during the preload or the main job. It changed once after the surge.

## The surge

Offered 750,000 and a million sends/s for 8 s each, the fleet acknowledged 723,000 and 791,000. In the next 20 s at the full load, 9% of the sends failed. The audit gave up 24 s after that load, with 119,636 deliveries outstanding. Neither was traced (1002).

## The restart of all nodes

The processes started within 20 s. The load lasted for 130 s, in which 3% and then 13% of the sends were acknowledged. **The target of 90 s is missed by a factor of three.**

| After | What happened |
|---|---|
| 35 to 43 s | The controllers started four recoveries. The later leader shed datagrams for 39 s without a pause (1003) |
| 45 s | They had a leader, which kept its term |
| 45 to 250 s | It admitted 200 to 1,100 peers a second. In one sample it used 0.9 cores, of which about 30% were curve operations. Its machine got 30,000 datagrams a second, of which the sockets dropped 5,000 |
| 190 s | Half of the shards were available. They returned **at the pace of all peers**, although the hellos of replicas have precedence. The socket's drops and the backoff precede that queue, which is the likely cause |
| 270 s | All shards were available |
| 300 s | 620 nodes were not ready, which the benchmark reports as a failure |

No audit found a wrong, repeated or reordered delivery. **The run does not show that nothing was lost:** 4,646 of 1.13 billion deliveries were outstanding at its last timeout. That number had fallen from 73,650 within the minute before.

## What stands in the way

- **Everybody asks the same seven controllers, over the socket that their consensus uses.** 150,000 first hellos arrive within 20 s, and a leader can answer 4,000 a second.
- **Members ask as early as replicas.** A member of a large stored directory could wait in proportion to its size before its first request. That would delay each single restart too, unless a neighbor tells it that the cluster runs. [That was built later](admission-pacing.md).
- **The tail of the main job** is that of the machines from which the hypervisor takes a fifth or more.
