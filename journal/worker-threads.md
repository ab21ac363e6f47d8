# Worker threads

## Problem

One thread took 87% of a saturated node's time, and five nodes on 20 cores stopped at about 90,000 sends/s. The targets were 300,000 sends/s at a p99 under 20 ms, and 2.5 times as much from four cores
per node as from one. A node without such load had to keep one thread and its memory. [The window of the busiest group](io-threads.md#the-causes-of-the-tail) was a second limit at nearly the same rate.

## Options

| Option | Limit | Verdict |
|---|---|---|
| Workers that each own a part of the hash space, with its shards, memberships, links and store | Only the connection's 12%, but one hot group gains nothing. It needs a slot in each packet, keys per link, a store per worker, a shared log, and credit divided among the workers | Not built: it changes the wire and disk formats, and smaller batches raise the cost of a send |
| Several whole peers in one process | Each has its own identity, so an application's groups cannot spread over them | Rejected |
| **A pipeline with a thread per role** | Its largest stage, which has about 30% of the node's time. A send crosses threads about 25 times | Built. It changes no format, a hot group gains too, and the threads can start and stop at any time |

A pipeline of three equal stages and three small threads fills four cores. Beyond that, only the first option scales.

## The design

| Thread | Work | Share of a saturated node's CPU time, % (measured) |
|---|---|--:|
| `listcast-data` | The event loop: connections, sessions, the member and the edge | 28 |
| `listcast-net` | The **core**: the UDP socket, the transport, the relay, the cluster role, the controller and the holder | 22 |
| `listcast-shards` | The shard host and the front of its storage | 25 |
| `listcast-send` | [Encryption and `sendmmsg`](io-threads.md#the-send-thread) | 12 |
| `listcast-log`, `listcast-rows` | The storage, as before | 8; 5 |

[One policy](io-threads.md#when-the-threads-run) starts and stops them all. Without load the roles call each other directly, as they did, and no queue exists. The core is the hub, so replication does not wait for the event loop.
Each queue is a vector that is swapped whole under a mutex, and a batch costs at most one wake-up. The queues are part of `crates/peer`, which has no thread, so the simulator runs the same code.

**The shards** get each input with the time and the directory of its arrival, and read no clock. So they do what they would do on one thread, with outputs that the network has delayed. That needs no new argument for safety.
A clock of their own was rejected: after a pause, their timers would expire before the acks in the socket were read.

**The core** is moved, rather than the member, because the connections and commands use the member everywhere. `Peer` dereferences to its core, which *borrows* it from its thread until the loop waits again.
So the sixty rare methods needed no second version, and a forgotten one costs time instead of correctness. The member has a copy of the directory, which changes in order with its inputs.

| What one thread guaranteed | With threads |
|---|---|
| Overload fills the socket, where it is shed | The core runs the shards' batch itself once 4,096 inputs or 50 ms are queued. It reads nothing while 4,096 inputs or 512 KiB wait for the member |
| A role that hangs or panics stops the pongs, or the process | By those limits, and because the loop borrows the core every 25 ms. A poisoned lock passes the panic on |
| A peer that must exit is not flushed again | Its worker refuses to run |
| A subscriber gets about 48 KiB per iteration | The member takes 64 KiB of multicasts per flush |
| A multicast that queues on its links pauses its group | The pause and the end of the backlog are inputs of the member, one batch later |
| A drain sees the member, the shards and the controller at once | It attaches the core. The shards' status is published together with their outputs |
| The storages are closed when the peer is dropped | The drop takes them from the worker |

In four of eleven seeds, the simulator attaches and detaches both at random times, and stalls each thread for up to 1, 10 or 100 ms. The black-box test has a run that switches the threads every 170 ms.

## Checkpoints

Staging took 20% of the shards' thread in a profile of a busy machine at 20,000 sends/s. A step was limited to 128 KiB, so at high rates staging would take over a second, and every message of that time would become a row too (calculated).

- A step now also stages eight times the bytes that were logged since the previous one.
- The turnover that delays a checkpoint may reach 192 MiB/s instead of 64. 200,000 sends/s log 84 MB/s. At that cap a log file reaches 1.1 GB, and a stalled disk holds 816 MiB of rows in memory (calculated).
- A row's payload is passed to the storage's thread by reference, so it is copied once instead of three times, and not by the shards.
- The next groups are prefetched, and the engine compares an inline prefix of each key.

Afterwards, two profiles at 112,000 and 90,000 sends/s showed 12% and 6%. The rates differ, so **the gain of these changes is unproven**, alone and together.

## Results

Measured on a virtual machine with 32 idle cores, with thin link-time optimization and every delivery checked. Semicolons separate alternating runs. Other changes lie between the two commits too.
*Saturated* is `listcast bench --nodes 5 --groups 20000 --node-cpus 0-19 --driver-cpus 20-31 --rate 400000 --window 300`, for 5 or 8 s.

| Run | Figure | ef3b2350 | 4ae246b2 |
|---|---|---|---|
| Saturated, with fsync | Sends/s, thousands | 86; 93; 92 | 157; 154; 166 |
| | p99, ms | 102; 104; 109 | 20; 23; 19 |
| | µs per send | 67; 62; 62 | 83; 85; 79 |
| | Largest node, MiB | 152; 163; 154 | 209; 219; 231 |
| On tmpfs | Sends/s, thousands | | 176; 198; 192 |
| One core per node | | | 83; 82; 86 |
| Four cores per node | | | 171; 158; 171 |
| `--search --latency-limit 20ms --rate 100000 --duration 4s` | | | 90; 100; 81 |
| One group of six (`--nodes 6 --groups 1 --seed 2`) | | 112; 119; 115 | 162; 160; 163 |
| | p99, ms | 121; 125; 119 | 41; 78; 70 |
| `--nodes 256 --groups 5000 --shards 2 --rate 2000` | µs per send | 1,700; 1,721; 1,645 | 1,782; 1,747; 1,736 |
| | MiB per node, with shared code | 23.9 | 25.8 |

**The targets of 300,000 sends/s and of 2.5 times are missed:** four cores give twice the rate of one. The hot group meets its 150,000. A sparse cluster needs 3% more CPU time and 1.9 MiB more per node.
It is far below the load that starts the threads, and the executable has also gained MQTT and backups, but which change costs that was not examined.

With `--window 500`, another machine reached 218; 204; 220 thousand, at a p99 of 29 to 32 ms and 64 to 68 µs per send. That is 14 of the 20 cores, with the busiest shards' thread at 83%.
So the pipeline ends near 260,000, and 20 cores near 300,000 even at full use (both extrapolated). At a fixed 150,000 sends/s the p99 was 25; 46; 23 ms.

[The first two threads' own gains](io-threads.md#each-changes-own-gain) are 38% for the shards and 8% for the sends, at 145 to 158 thousand together. **The core's thread was not compared alone.** With a window of 300,
its further crossings add about as much latency as its core saves, and only a larger window shows its gain.

## What did not work, and wrong guesses

With `--window 500`, on that second machine:

| Variant | Sends/s, thousands | µs per send | p99 at 150,000 sends/s, ms |
|---|---|---|---|
| Unchanged | 218; 204; 220 | 66; 68; 64 | 25; 46; 23 |
| Four threads poll for 200 µs before they sleep | 226; 214; 233 | 78; 82; 76 | 28; 35; 16, at 123 µs per send against 89 |
| A batch waits at most 1 ms for the previous commit, instead of 5 | 227; 195; 224 | 66; 75; 66 | |
| 16 shards | 207; 179; 209 | 69; 79; 69 | |
| tmpfs | | | 102; 72; 21 |

- Polling gains 5% for 19% more CPU time at saturation, and 38% more below it. It was not kept.
- 16 shards had given 210,000 against 160,000 in one run on a host that was short of CPU. That did not repeat.
- The shards were expected to be the largest stage. The rest of the loop was 1.7 times as large, which is why the core has a thread.
- Moving only the receive path and the connections' system calls would have taken 18% off the loop, against 48% for the core.
- The first threaded runs stopped at 112,000 sends/s with no thread saturated. That was the busiest group's window.

## Leads

- The search accepts half of the saturated rate. Checkpoints are the suspect, but the tail at a fixed rate was not traced.
- Wake-ups and `epoll_wait` take 9% of the shards' thread and 27% of the core's. The storage could wake the shards directly, and a flush of the core without an input for them need not wake them.
- Applying the entries of backups is a third of the shards' thread, and touches no shared state but `put_row`.
- On a machine short of CPU, with forced threads and a window of 1,000, up to 13% of the sends failed or were refused as overloaded. That was seen in two of three runs and not in one without threads, and was not examined.
