# One machine with 0.6.0

Measured in three alternating runs of 544b929d and e1abff3c on a virtual machine with 32 cores, with thin link-time optimization and a fixed address. Every check passed.
The host took CPU time from the first two runs of 544b929d and the last one of e1abff3c. So only the first row shows a gain, and **all four miss their targets**.

```sh
bench="listcast bench --groups 20000 --driver-cpus 20-31"
$bench --node-cpus 0-19 --duration 5s --nodes 5 --rate 20000      # and 200000
$bench --node-cpus 0-19 --duration 5s --nodes 256 --replicas 3 --write-quorum 2 --rate 56000
$bench --node-cpus 0-2 --duration 3s --nodes 5 --rate 48829 --overload 10 --separate-senders
```

| Run | Figure | Target | 544b929d | e1abff3c |
|---|---|---|---|---|
| 5 nodes, 20,000 sends/s | Cores | 4.8 | 8.6; 8.6; 8.5 | 5.0; 5.2; 5.0 |
| | p50, ms | | 3.7; 3.5; 3.7 | 2.9; 3.0; 2.9 |
| | p99, ms | | 5.9; 5.9; 6.3 | 5.5; 5.5; 5.3 |
| 5 nodes, 200,000 sends/s | Acknowledged, % | 100 | 100; 96.6; 100 | 99.5; 94.6; 100 |
| | p99, ms | 20 | 492; ∞; 35 | 76; ∞; 39 |
| 256 nodes, 56,000 sends/s | p50, ms | 9 | 22; 23; 17 | 19; 20; 20 |
| | Cores | No more | 16.0; 16.0; 16.7 | 16.8; 16.6; 16.3 |
| 10 times the peak | The peak, thousands of sends/s | | 40; 44; 56 | 48; 48; 50 |
| | Acknowledged, % of the peak | 90 | 79; 77; 73 | 78; 76; 85 |
| | Refusal p99, ms | 500 | 803; 901; 918 | 819; 557; 623 |
| | Delivery p99 outside the busiest group, ms | 1,000 | 754; 967; 819 | 1,049; 1,442; 836 |

Three times the peak was not measured. What stands in the way is in the entries on [the threads](thread-start.md), [the heap](loaded-heap.md), [the stages of a send](send-stages.md) and [refusals](cheap-refusals.md).

## What all fixes cost

Three alternating runs of 544b929d and e4544f7d, which has every fix of 0.6.0. Both are release builds without link-time optimization, on five nodes with the first command above. Every send was acknowledged, and every delivery was right.

| Rate | Figure | 544b929d | e4544f7d |
|---|---|---|---|
| 20,000 sends/s | Node CPU per send, µs | 473; 470; 474 | 309; 286; 284 |
| | p50, ms | 3.7; 3.8; 3.6 | 3.7; 3.2; 3.3 |
| | p99, ms | 6.0; 6.1; 5.6 | 6.8; 6.8; 6.1 |
| 150,000 sends/s | Node CPU per send, µs | 94.0; 94.8; 94.9 | 95.1; 95.1; 95.3 |
| | p50, ms | 10.5; 9.7; 9.5 | 9.7; 9.5; 10.5 |
| | p99, ms | 45; 60; 48 | 92; 23; 32 |

A light load takes 39% less CPU time, for about 0.7 ms more at the p99. Near saturation, the difference is under 1% of the CPU time, and the p99 varies more between runs than between the builds.
An earlier series of the same runs was repeated, because its virtual CPUs had waited for 80 to 126 s in each run of 20 s. At the higher rate, it had acknowledged 77, 58 and 95% with 544b929d, and 86, 89 and 89% with e4544f7d.
