# The CPU time of a send

## Problem

Five nodes saturated at 50,000 to 70,000 sends/s, at about 100 µs of CPU time per send. The target was 25 µs in this run:

```sh
listcast bench --nodes 5 --groups 20000 --node-cpus 0-19 --driver-cpus 20-31 --search --latency-limit 20ms
```

**The target is missed.** A send now takes 61 to 73 µs at saturation, and 129 to 167 µs at the rate that this search finds.

## The roofline

A send has a mean payload of about 330 bytes and 4.1 deliveries, and five replicas. The minimums are estimates for this protocol with full batches. The other times are
shares of a profile of saturated nodes, scaled to 110 µs before and 67 µs after. The virtual machines count no cycles; 1 µs is about 2,600.

| Role | Minimum, µs | Before | After | Copies of the payload: minimum, before, after (counted in the code) |
|---|--:|--:|--:|---|
| Interface: commands, acks, and the writes of events | 2.5 | 7 | 6 | 5, 5, 5 |
| Sender: the call, its reply and the multicast's frames | 1 | 7 | 7 | 0, 4, 4 |
| Primary: the decision, the entry, reports and checks | 1.5 | 13 | 10 | 1, 14, 9 |
| Four backups | 2.5 | 13 | 8 | 4, 12, 8 |
| Members | 1.5 | 10 | 9 | 0, and 1 if out of order |
| Relays | 0 | 0 | 0 | Five peers need none |
| Transport: 3,150 bytes sealed and opened | 3 | 7 | 7 | 8, 12, 12 |
| The kernel's UDP and `epoll_wait` | 2 | 6 | 5 | 16 throughout |
| Log threads | 2 | 10 | 6 | 0, 5, 5 |
| Checkpoints and compactions | 1 | 21 | 5 | |
| glibc's allocator, which the profile does not attribute | 0 | 10 | in the rows above | |
| The rest | | 6 | 4 | |
| All | **17** | 110 | 67 | |

| Per send | Minimum | Before | After |
|---|--:|--:|--:|
| Allocations and reallocations, without the interface (measured) | 0 | 42 | 36 |
| Instructions, without the interface and the kernel (measured, without link-time optimization, 4,000 groups) | | | 89,000 |
| Datagrams at saturation (measured) | 0.4 of 8 KB | 1.1 to 1.5 | 1.2 to 1.7 |
| Syncs at saturation (measured). Each is four or five system calls | | 0.05 | 0.05 |
| Bytes of log on five disks (calculated) | 1,750 | 2,100 | 2,100 |
| Share of the messages that also become rows (calculated from the thresholds) | 0 | nearly all | about a quarter |

The profile is now flat: `memmove` has 7%, the allocator about 8%, and no other function 3%. So 25 µs is within half of the minimum in every role at once, and no local change reaches it.

## Method

`cargo run --release -p listcast-peer --example measure_sends` runs five peers in one thread, on a virtual clock, at 50,000 sends/s. Its batches and counts repeat exactly, and it checks
every delivery. Its times do not repeat: the machine was shared, at a load of 10 to 80, so the variants ran at the same time. Five peers share one cache there, which overstates the misses.
All figures are measured, without link-time optimization unless stated. Semicolons separate runs.

## Each change's own gain

| Change | Measured with | Without, µs | With |
|---|---|---|---|
| Checkpoint sizes grow with the turnover | Real nodes on tmpfs, at only 27,000 sends/s, one pair | 100 | 87 |
| mimalloc without huge pages | `measure_sends` | 63; 65; 84 | 53; 56; 62 |
| The same | Real nodes, one pair | 109 | 105 |
| Prefetching for entries, checks and reports; windows and spans searched from their ends; inline destination lists; timers ordered by a serial number; boxed calls. Measured only together | `measure_sends` | 53; 56; 62 | 46; 49; 53 |
| The same | Earlier, at a higher load | 59; 63; 66; 73 | 52; 58; 55; 58 |
| Nine fewer copies of a batch; staging in shares; prefetching for the calls of a datagram; a cache of the last found group. Measured only together | `measure_sends` | 46; 49; 53 | 50; 51; 52: **no gain** |
| The same, with the row above it | Real nodes, share of staging in the profile | 7.2% before the turnover, and 3.8% with it | 2.9% |

The last group saves four allocations per send, and its gain in time is unproven. It was measured together with a prefetch of memberships, which is not on main.

**The turnover.** Clients acknowledge after 500 ms, and the shard logs that up to 650 ms later. So above about 30,000 sends/s the messages in flight alone exceeded the 16 MiB that start a checkpoint. Every
replica then wrote nearly every message as a row, and compacted it away a second later. The sizes now grow with the bytes per second that are logged and do not add to the live data. A real backlog has no turnover, and keeps
the old limits. The price is paid only under such load. At the cap of 64 MiB/s ([since raised](worker-threads.md#checkpoints)), a log file reaches about 390 MiB, a restart replays that, and a stalled disk holds up to 304 MiB of rows in memory instead of 48 (calculated).

**Staging.** A step began with the first shard, so a shard that was finished had its busy groups and callers encoded again in every later step.

**mimalloc** costs 1.5 MiB per node, and 3 MiB per controller. It gains nothing in a sparse cluster: 1,658 and 1,718 µs against 1,654 and 1,705, with 100 nodes at 600 sends/s.

## The result

Commits e8586bd4 and 89f3294f, alternately, on 32 idle cores, with thin link-time optimization. Other changes lie between them too. Every delivery was right.

| | e8586bd4 | 89f3294f |
|---|---|---|
| Saturated (`--rate 400000 --window 300 --duration 8s`): sends/s | 54,200; 60,400; 70,200 | 94,400; 87,300; 78,200 |
| µs per send | 110; 99; 86 | **61; 65; 73** |
| p50, ms | 31; 27; 22 | 12; 13; 17 |
| p99, ms | 104; 90; 84 | 94; 98; 92 |
| The search, with `--rate 45000 --duration 5s`: sends/s | 29,800; 32,900; 33,200 | 40,600; 33,200; 45,000 |
| µs per send | 188; 171; 169 | **137; 167; 129** |

The search stops at half of the saturated rate, because of the p99, whose cause was not examined. The suspects are the acks and reports, which arrive for thousands of groups at once, the checkpoints' writes,
and the zeros with which a log file grows. Below saturation a loop simply runs more often, with 0.2 syncs per send, so all five threads are busy at any of these rates. **That figure is therefore 5.6 cores divided by the rate.**

**The sparse case has not gained.** Two thirds of its time are wake-ups and system calls. In two simultaneous pairs on the shared machine, 100 nodes at 600 sends/s took 1,728 and 1,865 µs per send, against 1,654 and 1,705 before.
That build had other changes too, and still prefetched for a batch of one call, which it now skips.
On the idle machine, with `--nodes 256 --groups 5000 --shards 2 --rate 2000 --duration 6s`, e8586bd4 took 1,538; 1,602; 1,609 µs, and 89f3294f took 1,684; 1,648; 1,597: **3% more** at the median, which is above the old range.
The resident memory of a node, shared code included, rose from 19.5 to 22.3 MiB. Which change costs the time was not examined.

**A million groups have no result.** With 256 nodes, both commits exceeded the 45 s that each of their three runs was given.

## What did not work, and wrong guesses

| Tried or guessed | Result |
|---|---|
| The cipher is expensive | It takes under 3 µs per send, so AES-GCM-SIV stays |
| `memmove` is large enums being moved | It is spread over dozens of callers, none above 0.6%. Most copy payloads |
| `insert_call` is slow because its windows are large | Its three binary searches missed the cache. They now start at the end, and it still has 1% |
| An idle machine is much faster than the shared one | It was not: 89 to 98 µs against 100 to 113 |
| jemalloc, whose thread cache reuses warm blocks | The same as mimalloc in time (54; 55; 57 against 55; 56; 57) and in memory |
| Huge pages for glibc's heap | 108 and 106 µs against 110 and 110, on real nodes |
| Huge pages for mimalloc | 97 µs against 105, in one pair, for 32 MiB more in the largest node. Off, because [a small node grows by 11 MiB](many-groups.md). `MIMALLOC_ALLOW_THP=1` turns them on, which suits a few large nodes |
| A short wait for messages that arrive out of order | Not built. It would be a second mechanism beside the buffers, which take about 6% for the busiest groups |

## Leads

- Examine the p99 first. It halves the rate that the search accepts.
- Below saturation, pace the syncs and the loop of a busy node. That trades latency for CPU time, and was not tried.
- Let the engine's staged rows compare an inline key prefix (2%), and acknowledge a frame's groups after one prefetch (2%).
- A caller that flips between one and two calls in flight is encoded and decoded each time (2%).
- The rate can grow several times only with [more threads](worker-threads.md).
