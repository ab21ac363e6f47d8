# Making a wake-up cheaper

## Problem

The sparse fleet did about 3,500 deliveries per CPU-second at 500 sends/s, against a target of 5,000. A send takes 22 iterations of
event loops, at about 80 µs each. **The plain build gained 9%, and still misses the target**, except on a host whose L3 cache is free.

## Method

Everything is measured on ten 2-core AMD EPYC virtual machines, and every run checked every delivery. Consecutive runs differ by
about 10%, so a change's own gain comes from two half-size clusters that run at the same time on each machine. Two copies of one
executable then differ by a median of 0.1%, and by −2 to 3% on single machines.

```sh
listcast bench --nodes 75 --groups 1500 --shards 4 --phase duration=8s,rate=250 --phase duration=10s,rate=250   # pairs
listcast bench --nodes 150 --groups 3000 --phase duration=10s,rate=500 --phase duration=10s,rate=500            # full runs
```

## Where the time goes

| Part | Share of the CPU time |
|---|--:|
| Event loops, user mode, with no function above 3% | 39% |
| Log threads, mostly in three disk requests per sync | 18% |
| UDP system calls | 13% |
| The benchmark's driver | 10% |
| `epoll_wait` | 9% |
| Writing to the applications | 6% |
| `timerfd_settime` | 1.5% |

The host matters more than any change below. One machine became three times faster during the measurements, with the same
executables. A dependent load from a 16 MiB array took 13 to 17 ns there, and 116 to 238 ns on the other nine, while arithmetic was
only 1.1 to 1.9 times faster. So the others have almost no L3 cache, presumably because of other tenants.

## Each change's own gain

The median gain in deliveries per CPU-second over 10 to 30 pairs, and its range.

| Change | Gain, % | Kept |
|---|---|---|
| A shorter path: idle roles are not flushed, inputs are polled without futures, a WebSocket is read only after a wake-up, and the runtime has no timer. Measured only together | 3.5 (0 to 5) | **Yes** |
| [A Unix socket for the API](api-unix-socket.md) | 4.6 (3 to 8) | **Yes** |
| Retracting false losses, in consecutive full runs | 1, within the error | **Yes**, see below |
| Profile-guided optimization with thin link-time optimization | 7.0 (1 to 10) | **As `deploy/build-with-pgo`** |
| The same, linked statically with `-Crelocation-model=static` | 13.3 (4 to 18) | **As its option** |
| Static linking alone | 3.2 (1 to 5) | No: cargo needs `--target` for it, and glibc's name service modules are lost |
| Huge pages for the code, with `-z separate-code` | 3.4 (0 to 6) | No: 3 MiB more resident memory per node, though shared |
| A huge page for the heap | 1.6 (−1 to 4) | No: 2 MiB more private memory |
| Ordering the 534 hot functions by a profile | 1.7 (−3 to 5) | No: needs a committed profile |
| AES-GCM from ring, which allocates nothing per key | 0.9 and 1.5 (−2 to 6) | No: a second cryptography library |
| Prefetching the peer's and the link's state | 1.2 (−5 to 3) | No |
| Reading the scheduler's statistics a quarter as often | 0.8 (−3 to 2) | No |
| No unused control messages on the UDP socket, with or without a smaller `recvmmsg` wrapper | 0.6 (−3 to 3) | No |
| WebSocket read buffers of 2 KiB, since the library zeroes them | 1.2 and 1.9 (−4 to 12) | No: more system calls under load. With a `BufReader` underneath, 0.5 |
| `opt-level = 2` | −0.3 (−3 to 3) | No |
| `opt-level = "s"` | −0.8 (−4 to 1) | No: it also costs a dense cluster 1, 6 and 12%. It saves 2 MiB per node |

The wrong guess was that the amount of code matters most. The samples fall on the first access to each piece of a process's data, and
no piece has more than 0.5%.

Two saturated dense clusters side by side on 8 cores (48 nodes and 9,000 sends/s each) gained −2, 12 and 14% from the first two rows,
and then −5, 7 and 23% from profile-guided optimization. At 50 sends/s, 150 nodes had a p50 of 3.6 ms before those two rows and 3.5 ms
after, and a p99 of 12.0 and 11.8 ms.

## False losses

After the first two rows, full runs gained only 4%, and bare acknowledgments rose from 0.86 to 1.17 per send, in one run to 2.9. On a
network that dropped nothing, up to 35 of 150 nodes had seen a "loss" during the start, and then asked for 2,000 acknowledgments. Why
the faster build has more of them is not known. The likely source is a receiver that is preempted after reading its clock: its echoed
timestamp then seems to belong to the retransmission, whose duplicate it reports only in its next acknowledgment. That report now
retracts the loss, and 27 runs had 0.80 to 0.84 bare acknowledgments per send, against 0.85 to 2.59 without.

## Full runs

The second phase, three alternating runs on each machine. Latencies are medians over the runs. The first phase is 4 to 9% worse.

| Series | Build | Deliveries per CPU-second, nine machines | The fast machine | Median | p50, ms | p99, ms |
|---|---|---|---|--:|--:|--:|
| 1 | Before (b0e5b2f) | 2,914 to 4,245 | 9,338; 9,473; 10,072 | 3,483 | 8.6 | 43 |
| 1 | The first two rows (1b4747a) | 3,031 to 5,659 | 10,461; 10,414; 9,921 | 3,677 | 7.3 | 39 |
| 1 | That, profile-guided | 3,165 to 6,178 | 11,010; 11,476; 10,320 | 4,047 | 5.0 | 31 |
| 1 | That, also static | 3,330 to 5,945 | 10,605; 10,753; 11,620 | 4,169 | 4.0 | 25 |
| 2 | Before (b0e5b2f) | 3,125 to 4,849 | lost during the series | 3,547 | 7.8 | 41 |
| 2 | The first two rows (df8015c) | 3,269 to 5,219 | | 3,866 | 5.6 | 35 |
| 2 | **That, with retraction** | 3,334 to 7,516 | | **3,872** | 5.0 | 30 |

## What is left

Replication takes about half of the time (estimated from the processes that hold no shard), because 8 shards at 62 sends/s each have
nothing to batch. `--shards 2`, which is a large fleet's ratio, gained 5 and 13% in two series of full runs.
