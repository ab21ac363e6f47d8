# Worker threads: a design

**Nothing here is built.** The shares are from the profile in [cpu-per-send.md](cpu-per-send.md), and the rates are extrapolated from it.

## Problem

One thread takes 87% of a saturated node's time, and five nodes stop at about 90,000 sends/s. The target is 300,000, and 2.5 times as much from four cores as from one.

| Work on that thread | Share of it, % | Partitioned by |
|---|--:|---|
| Shards: calls, entries, reports, checks and staging | 37 | Shard |
| Member: calls, deliveries, acks and reports | 25 | Group |
| Transport: the cipher, links and UDP | 24 | Neighbor |
| Connections: decoding, encoding and TCP | 12 | Connection |

Moving only the shards leaves 63% on one thread, and gives at most 1.6 times the rate. So the member and the transport must be divided too.

## Options

| Option | Limit |
|---|---|
| A thread per role, in a pipeline | The shards' 37% gives 2.7 times, and each send crosses threads about 25 times |
| Several whole peers in one process | Each has its own identity, so an application's groups cannot spread over them |
| **Workers that each own a part of the hash space, with its shards, its memberships and its own links** | The connection's 12%, which allows 8 times, and one hot group |

## The design

A **worker** is a `Network`, a `Forwarder`, a `Member` and a `ShardHost`. A group belongs to the worker that the first bits of its hash select, on every node. So its call, its entries,
its reply, its multicast and its reports all stay among the workers of one index, and cross no thread.

1. **Eight slots.** The first three bits of the hash are a *slot*. A cluster starts with eight shards, so no shard spans slots. A node runs its slots on 1, 2, 4 or 8 threads. A cluster with fewer shards uses slot 0 for all.
2. **Links.** A node announces its worker count in its directory record, and worker *i* has a UDP socket of its own, chosen by a slot byte in the packet's header through `SO_REUSEPORT` and a classic BPF program.
   A pair uses as many links as the larger count of the two. The link's index is an input of the key derivation, so no nonce repeats and no agreement is added. Two nodes with one worker keep today's packets, so the sparse fleet pays nothing.
3. **Control.** Worker 0 also runs the cluster role, the controller and the holder. It publishes each directory as an `Arc` with its update. The others send it their suspicions and shard reports.
   The count is fixed for an incarnation, so no state moves between threads. Its default is one.
4. **Storage.** Each worker has its own `Store`, scheduler and engine, because a checkpoint covers one store. They share **one log thread and one file**, so the syncs do not multiply: a frame carries the records of all
   workers, each tagged with its slot, and a file is recycled once every store has a checkpoint beyond it. The first step can be a log per worker, which needs no new format. The one shared disk then shows whether that is enough.
5. **Connections.** A connection's thread splits each frame into one batch of commands per worker, and a worker returns one buffer of encoded events and results per iteration. Each direction is a bounded queue with one producer,
   and one wake-up per batch. Order is promised only within a group, so nothing is merged. The subscriber's credit is divided in grants of 32 KiB, and a flush of acks or a list of groups asks all workers.
6. **Session counters** are checked on the connection's thread, since they span shards. The call counters, floors and windows are already per shard at the primary, so each worker numbers its own calls.
   After a restart with another count, the incarnation differs.
7. **The simulator** runs the workers of a peer in a seeded order on one thread, with the queues as further inputs. A seed picks each peer's count, so mixed counts are tested.

## Order of work

1. Split `Peer` into the control part and one worker, joined by the queues, on one thread. This changes no format.
2. Several workers on one thread, in the simulator, with the slot in the packet and a store per worker.
3. Threads in the node, and then the shared log.

## Expected result

At 65 µs per send, 300,000 sends/s need 19.5 of the 20 cores, with four workers per node. Smaller batches per worker raise that cost, and the busiest group has 9% of the sends.
**So the target also needs about 45 µs per send, and the tail fixed.** Five replicas then write 630 MB/s of log to one disk. One hot group stays on one worker per node, and gains only the connection's 12%.
