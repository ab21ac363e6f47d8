# Release 0.4.0 on the slice

## Question

Flow control, the new catch-up and the cipher of 0.4.0 have run only on one machine. Their windows follow latency, which on throttled machines varies far more than over loopback.
Do they cost the sparse fleet CPU or tail latency, or refuse sends that 0.3.0 took? The slice is the smallest cluster with such machines and a fleet's share of load per node.

## Result

No. Measured on one slice, without link-time or profile-guided optimization, in the order 0.4.0, 0.3.0, 0.4.0, 0.3.0. Every delivery was right. The floor's p99 was 24 ms at half load and 36 ms at full load,
at 66 and 63 µs per delivery.

| Load | Figure | 0.3.0 | 0.4.0 |
|---|---|---|---|
| Half, with churn, 25 s | p99, ms | 59; 53 | 61; 113 |
| | CPU of the nodes per delivery, µs | 193; 199 | 195; 197 |
| Full, with churn, 45 s | p99, ms | 225; 270 | 328; 229 |
| | CPU of the nodes per delivery, µs | 128; 130 | 128; 129 |
| | Acknowledged, % | 99.999; 100.000 | 99.999; 100.000 |
| Twice the full load, 12 s | Acknowledged sends/s | 17,200; 16,300 | 17,900; 18,000 |
| | Longest stall, s | 10.2; 11.6 | 6.3; 10.4 |

Two runs each cannot show a difference in the tail. At twice the load, the machines were 97% busy, and the driver itself was up to 4 s behind its schedule, which the latencies include.

## Where a machine's time goes

One profile of 0.4.0 at full load, in percent of one machine's two cores: the nodes' event loops 37, idle or stolen 25, the network's tunnel 14, the applications 7, the log threads 3, and kernel threads most of the rest.
Within the event loops, X25519 has 6%, and no function of ours has over 3%. Nodes without a role take 70% of the nodes' time. So the replicas and the key agreements together are under 40% of it,
and the nodes and applications stay at 2.4 times the floor's CPU in this build. No single change can close that gap.
