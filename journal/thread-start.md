# When the further threads start and stop

## Problem

Five nodes took 8.7 cores for 20,000 sends/s, and 891d658, which had one thread, took 4.8. [The threads started](io-threads.md#when-the-threads-run) when the event loop ran for 70% of the time.
But a loop below its capacity just runs more often. They also stopped only below 20%, so those that a burst had started never stopped at that rate.

## What shows the load

Measured on a virtual machine with 32 idle cores at 9b7fa520, with thin link-time optimization and a timer around each iteration. Each cell is one run of 2 s, with every delivery checked.

```sh
listcast bench --nodes 5 --groups 20000 --node-cpus 0-19 --driver-cpus 20-31 --rate 20000 --node-argument=--threads=never
```

| Sends/s, thousands | 20 | 40 | 60 | 80 | 100 |
|---|--:|--:|--:|--:|--:|
| **One thread:** the loop's share of a core, % | 67 | 87 | 91 | 87 | 95 |
| Its mean iteration, µs | 81 | 128 | 190 | 276 | 657 |
| Cores | 4.8 | 5.5 | 5.7 | 5.7 | 5.7 |
| p50; p99, ms | 2.8; 4.9 | 3.8; 7.2 | 4.7; 10 | 6.7; 22 | 59; 336 |
| **All threads:** the share of the loop and the core's thread, % | 70 | 86 | 89 | | 109 |
| Their mean iteration, µs | 36 | 39 | 44 | | 56 |
| Cores | 8.5 | 9.9 | 10.7 | | 11.7 |
| p50; p99, ms | 3.8; 6.1 | 4.4; 8.1 | 5.0; 11 | | 6.3; 16 |

The share of a core says nothing from 40,000 sends/s on. An iteration with a fixed cost F takes F / (1 − ρ) at a utilization ρ by the inputs' own work, so its duration does. The threads pay from about 70,000 sends/s.

## The design

The threads start when the loop's mean *round* also takes 250 µs of CPU time. A round is the iterations until no input is left, because large payloads fill a batch in less time. Counting rounds needs no further clock or system call.

They stop after a second whose mean round was under 50 µs. That value has a narrow margin and depends on the machine. If it is too low, the threads stop as late as before. If it is too high, they are needed again at once,
which costs about 100 ms on one thread. Each such mistake quadruples the next interval, up to 256 s.

| Rejected on paper | Why |
|---|---|
| Stop at half of the input rate at which they started | A checkpoint or a burst of creations starts them at a low rate, and they would never stop |
| A threshold for datagrams or frames | Their cost differs a hundredfold between workloads |
| A minimum interval for each thread, so that its share shows the load | A send crosses threads about 25 times, and would wait at many of them |

## Results

One run each, with the same timers: 20,000 sends/s take 4.9 cores at a p50 of 2.7 ms, and 50,000 take 6.3. The threads run throughout at 70,000.

Three alternating runs of 5 s at 20,000 sends/s, without the timers. The new build also has [overflow checks](overflow-checks.md).

| Build | Cores | p50, ms | p99, ms |
|---|---|---|---|
| 9739ce6a | 8.2; 8.5; 8.6 | 4.2; 3.7; 3.7 | 12; 5.9; 5.9 |
| With this change | 5.0; 5.1; 5.2 | 2.9; 2.9; 3.3 | 5.3; 5.3; 7.2 |

**The target of 4.8 is missed by 6%.** One thread took 4.8 on another machine. What remains is a fixed cost for each of about 8,500 iterations and 1,800 syncs a second on every node.
