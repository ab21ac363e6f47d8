# Where the cost of a sparse send goes

## Problem

With 150 nodes on two cores, a send of 9.3 deliveries cost about 2,750 µs of CPU. The target of 5,000 deliveries per
CPU-second allows 1,860 µs. **It is still missed.**

## Method

Every figure is measured on two cores of a 32-core AMD EPYC virtual machine whose other cores were overloaded (load average
80 to 500), and one of the two took the disk's interrupts. Builds have no link-time optimization unless stated.

Consecutive runs of one binary differed by up to 20%, which hid every gain and suggested some that do not exist. So the
variants run **at the same time**, as separate clusters on the same two cores. Ratios then repeat within about 3%.
Absolute CPU times and latencies still follow the machine's load, and are comparable only within one run.

```sh
# "Small": up to four at once. "Medium": two at once, with --nodes 75 --groups 1500 and twice the rates.
taskset -c 30,31 listcast bench --nodes 38 --groups 750 --shards 1 \
  --phase name=warm-up,duration=9s,rate=165 --phase name=load,duration=10s,rate=110
```

Variants that share an executable also share its cache lines, which favours them over a variant with its own.

## The sources

Per send without batching, before these changes. The rows are counted from the code.

| Source | Event loop wake-ups | Log thread switches | Datagrams |
|---|---|---|---|
| The sender: the request, then the reply | 2 | | 2 |
| The primary: the call, its sync, four acks | up to 6 | 4 | |
| Four backups: the append, then its sync | 8 | 16 | 8 |
| Other members | 8.3 | | 8.3 |
| Bare transport acknowledgments: the timer, then the arrival | up to 3 | | 1.3 to 1.9 (measured) |
| Cursor reports, applications' acks, pings, consensus | about 2 | | about 2 |

System calls of the nodes per send at 300 sends/s, from `perf record -e raw_syscalls:sys_enter`, with the lazy replica and
inline syncs: 23 `epoll_wait`, 20 `sendmsg`, 17 `recvmmsg`, 17 `timerfd_settime` (6 for inline syncs), 9 `sendto`,
1.5 `recvfrom`, 3.7 each of `pwrite` and `fdatasync`, and 2.4 each of `lseek` and `read` for the scheduler's statistics. No
read ends in `EAGAIN`, and all `timerfd_settime` calls together take 1.3% of a node's time.

A node's time is 43% kernel, 11% C library and 46% its own code, in which no crate exceeds about 5%. Sending UDP, with the
wake-up of the receiver, takes 13%, `epoll_wait` 9%, and the write to the application 7%.

## Each change's own gain

| Change | Node CPU per send | See |
|---|---|---|
| Replicating eagerly to a write quorum only | −5%, −8%, −14% | [lazy-replica.md](lazy-replica.md) |
| One shard per 64 peers, with spaced batches | −16%, −17%, −17% | [lazy-replica.md](lazy-replica.md) |
| Immediate acknowledgments on quiet links | −3%, one run, within the error | [acknowledgment-paths.md](acknowledgment-paths.md) |
| Reliable frames as loss samples | none measurable; 0.18 fewer datagrams | [acknowledgment-paths.md](acknowledgment-paths.md) |

The gains overlap, because a saturated machine batches by itself. In total, in medium clusters at 200 sends/s each, with each
version's own ratio of shards to peers:

| Version | Deliveries per CPU-second | Switches | Fsyncs | Datagrams |
|---|---|---|---|---|
| ff48511 | 2,091; 2,580; 2,652 | 32; 28; 29 | 3.4; 2.8; 2.9 | 20.6; 19.1; 19.3 |
| 261d65e | 2,525; 3,090; 3,260 | 21; 20; 18 | 1.7; 1.4; 1.3 | 16.8; 16.1; 16.0 |

That is 20 to 23% more, and includes the other changes between those commits. The full workload
(`--nodes 150 --groups 3000`, 10 s at 600 and then 10 s at 500 sends/s) ran alternately:

| Version | Deliveries per CPU-second | p99, ms | Switches | Fsyncs | Datagrams |
|---|---|---|---|---|---|
| ff48511 | 2,516; 2,760; 3,223 | 129; 139; 225 | 37; 30; 23 | 3.9; 3.3; 2.5 | 20.5; 19.2; 17.8 |
| 261d65e | 3,101; 2,837; 3,166 | 188; 188; 328 | 24; 22; 23 | 2.3; 2.2; 2.2 | 17.0; 16.9; 17.0 |
| 261d65e, `--shards 2` | 2,968; 3,859; 3,607 | 80; 46; 104 | 22; 26; 21 | 1.5; 2.1; 1.5 | 15.4; 16.1; 15.3 |

A cluster starts with 8 shards, so only the last row has a large fleet's ratio. At 30 µs a switch, the driver's included, and
45 µs an fsync, its median run would allow 12,300 (calculated), and reaches 29% of that.

## What did not work

| Tried | Result |
|---|---|
| Syncing on the event loop's thread; kernel AIO | No CPU saved. See [inline-sync.md](inline-sync.md) |
| Backups acknowledging to the sender | 3 to 5% more CPU |
| Huge pages for the code, through `MADV_COLLAPSE` | No gain (3,356 against 3,273 µs), and 4 MiB more resident memory |
| Huge pages for the heap | 3 and 5% less CPU, for 2 to 12 MiB more memory per node |
| Static linking | No gain (3,506 against 3,273 µs) |
| Profile-guided optimization | Not measured: with fat link-time optimization, the build was stopped after 17 CPU-minutes, in LLVM's SSA updater |

The reference of 3,273 µs shared its executable with a second variant, so a gain of a few percent would have been hidden. The
guess behind huge pages and static linking was that TLB misses make a wake-up expensive. Huge pages would then have helped more. Fat
link-time optimization, which release builds have, saved 15% in the same kind of run, so the amount of cold code matters more.
[wake-up-path.md](wake-up-path.md) repeats these on idle machines, where each gains 2 to 3%, and measures profile-guided optimization.

## What a large fleet adds

These runs do not show two costs. A cursor report shares its datagram only with groups of the same primary, so in a fleet most
reports travel alone: about 3 per send (calculated from the Zipf distribution and the 5 s period). And the first datagram between
two processes costs each an X25519 agreement, about 35 µs in the profile. A group's first message may therefore cost 600 µs more
(extrapolated).
