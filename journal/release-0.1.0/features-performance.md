# Performance of the other features

Measurements of release 0.1.0. [Performance](../../docs/performance.md) has the current figures.

Each feature other than the [steady send](performance.md), through each interface. Medians of three runs, measured
on an idle 8-core AMD EPYC virtual machine at commit dbdbb70.

| feature | library | binary WebSocket | JSON WebSocket | HTTP | CLI |
|---|---:|---:|---:|---:|---:|
| create, 6 members | 902 µs | 1.1 ms | 935 µs | 1.4 ms | 4.8 ms |
| show, 6 members | 815 µs | 930 µs | 954 µs | 1.2 ms | 5.2 ms |
| join, 6 members | 842 µs | 1.1 ms | 859 µs | 1.1 ms | 5.7 ms |
| leave, 6 members | 822 µs | 970 µs | 1.0 ms | 1.1 ms | 5.6 ms |
| join, 6 members, pipelined | 4.2 µs | 5.3 µs | 5.9 µs | 34 µs |  |
| leave, 6 members, pipelined | 3.8 µs | 4.9 µs | 4.9 µs | 38 µs |  |
| list 6 members | 990 µs | 1.1 ms | 912 µs | 1.2 ms | 5.8 ms |
| delete, 6 members | 966 µs | 1.2 ms | 921 µs | 1.2 ms | 6.0 ms |
| create, 40000 members | 32 ms | 36 ms | 47 ms | 46 ms | 62 ms |
| show, 40000 members | 1.1 ms | 1.2 ms | 1.2 ms | 1.1 ms | 5.9 ms |
| join, 40000 members | 837 µs | 989 µs | 1.2 ms | 1.0 ms | 5.8 ms |
| leave, 40000 members | 833 µs | 1.1 ms | 1.1 ms | 1.2 ms | 5.9 ms |
| join, 40000 members, pipelined | 5.1 µs | 6.5 µs | 9.2 µs | 42 µs |  |
| leave, 40000 members, pipelined | 4.4 µs | 5.7 µs | 7.5 µs | 36 µs |  |
| list 40000 members | 8.5 ms | 10 ms | 34 ms | 33 ms | 47 ms |
| delete, 40000 members | 3.2 ms | 2.9 ms | 3.8 ms | 4.0 ms | 7.9 ms |
| create 100000 groups, pipelined | 6.7 µs | 7.8 µs | 8.5 µs | 54 µs |  |
| delete 100000 groups, pipelined | 5.1 µs | 7.8 µs | 5.2 µs | 47 µs |  |
| send 0 B | 723 µs | 956 µs | 872 µs | 934 µs | 4.8 ms |
| send 0 B, pipelined | 2.8 µs | 3.9 µs | 4.1 µs | 26 µs |  |
| send 0 B with a random key | 738 µs | 969 µs | 829 µs | 916 µs | 5.7 ms |
| send 0 B with a random key, pipelined | 14 µs | 15 µs | 14 µs | 36 µs |  |
| repeat a random key, pipelined | 14 µs | 15 µs | 16 µs | 34 µs |  |
| send 0 B with an ascending key | 870 µs | 963 µs | 789 µs | 1.0 ms | 5.2 ms |
| send 0 B with an ascending key, pipelined | 12 µs | 12 µs | 13 µs | 33 µs |  |
| repeat an ascending key, pipelined | 8.3 µs | 10 µs | 10 µs | 27 µs |  |
| send 4096 B | 859 µs | 1.1 ms | 813 µs | 1.0 ms | 5.0 ms |
| send 4096 B, pipelined | 35 µs | 35 µs | 31 µs | 51 µs |  |
| catch up, 1 × 10 × 0 B | 327 µs | 306 µs | 398 µs |  | 4.1 ms |
| send and receive 0 B | 911 µs | 914 µs | 872 µs |  | 5.1 ms |
| ack with id | 989 µs | 935 µs | 912 µs |  |  |
| send and receive 4096 B | 1.1 ms | 879 µs | 1.0 ms |  | 5.1 ms |
| catch up, 1 × 500000 × 0 B | 269 ms | 231 ms | 378 ms |  | 539 ms |
| catch up, 1 × 50000 × 4096 B | 634 ms | 531 ms | 520 ms |  | 695 ms |
| catch up, 1 × 1 × 0 B | 257 µs | 505 µs | 268 µs |  | 3.9 ms |
| subscribe, 1 group | 328 µs | 303 µs | 232 µs |  | 4.1 ms |
| catch up, 100000 × 5 × 0 B | 683 ms | 869 ms | 1.0 s |  | 1.1 s |
| ack with id, 100000 groups, pipelined | 9.5 µs | 11 µs | 8.3 µs |  |  |
| subscribe, 100000 groups | 36 ms | 33 ms | 34 ms |  | 39 ms |
| restart the application's node, 64 groups |  | 26 ms |  |  |  |
| restart all storage nodes, 64 groups |  | 362 ms |  |  |  |
| restart the application's node, 100000 groups and 50000 × 4096 B |  | 284 ms |  |  |  |
| restart all storage nodes, 100000 groups and 50000 × 4096 B |  | 1.4 s |  |  |  |

## Method

```sh
cargo build --release
target/release/listcast bench features --runs 3   # about 8 minutes; --interfaces and --features select
```

- Each interface and set of features gets a fresh cluster on loopback: three storage processes with `--replicas 3 --write-quorum 2` on one
  disk, and the application's peer, which stores nothing. The other members of a group are offline.
- A plain row is the median latency of one call at a time. The CLI starts a process per call.
- A **pipelined** row is the time per call with 1,024 calls in flight, or with 64 HTTP connections.
- A **key** is an idempotency key: random like a version 4 UUID, or ascending like a counter.
- **Catch up** is groups × messages × payload, from `subscribe` to the last message. **Subscribe** ends with the one
  message that the peer is owed.
- A **restart** follows SIGKILL, and ends when every shard answers the application.
- The times include the client's encoding and checks. The run fails on a wrong result, and on a missing, repeated,
  reordered or altered message.

[The journal](../feature-gaps.md) has each change's gain, and what still grows with the input.
