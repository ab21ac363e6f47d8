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
| `listcast-shards` | The shard host and the front of its storage | 26 |
| `listcast-send` | [Encryption and `sendmmsg`](io-threads.md#the-send-thread) | 11 |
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

Staging took 20% of the shards' thread in a profile at 20,000 sends/s, and 12% at 112,000. A step was limited to 128 KiB, so at high rates it took over a second, and every message of that time became a row too.

- A step now also stages eight times the bytes that were logged since the previous one.
- The turnover that delays a checkpoint may reach 192 MiB/s instead of 64. 200,000 sends/s log 84 MB/s. At that cap a log file reaches 1.1 GB, and a stalled disk holds 816 MiB of rows in memory (calculated).
- A row's payload is passed to the storage's thread by reference, so it is copied once instead of three times, and not by the shards.
- The next groups are prefetched, and the engine compares an inline prefix of each key.

Together they lowered staging from 12% of the thread to 6% (measured, one profile each). They were not measured one by one.

