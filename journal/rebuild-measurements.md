# Measurements during the rebuild

Single components, measured on a shared machine while the rest was still changing. [Performance](../docs/performance.md) has the current figures.

## Delivery

| Per send, at 9.9 deliveries, with 3,000 peers, 60,000 groups and 10,000 sends/s | Simulated, 7a79e4c | Measured on 20 machines of 2 cores |
|---|---|---|
| Report frames, to and from relays | 0.46 | 0.49 |
| Reported positions | 4.6 | 7.3 |
| Notifications and fetches | 0 | 0.001 |
| Log entries | 1.02 | 1.02 |

`listcast-scale traffic --peers 3000 --groups 60000 --rate 10000` is that simulation. It repairs the lost last message of an idle group in 1.5 s.
With five times the peers, groups and rate, and 31 shards, a send costs 0.53 report frames, 0.07 notifications, 1.01 log entries and 15.2 datagrams in all.

The next figures are measured at 7a79e4c, one run each, on a 32-core AMD EPYC virtual machine with a load average of 40.

| Case | Time |
|---|---|
| Catch-up of 500,000 empty messages in one group | 1.1 s |
| Catch-up of 50,000 messages of 4 KB in one group | 0.78 s |
| Catch-up of 5 messages in each of 100,000 groups | 4.6 s |
| A restarted member subscribes with a million cursors; it has the 1,000 new messages | 3.0 s; 19 s |

```sh
listcast bench features --interfaces binary --features delivery,many-groups
cargo test --release -p listcast --test interface million_groups -- --ignored --nocapture
```

## Storage

`bench/restart-with-backlog.sh target/release/listcast DIRECTORY 2000` on a shared 32-core virtual machine, with three nodes and a
warm page cache (one run).

| | |
|---|---|
| files of a 2 GB backlog; after it is acknowledged | 2.1 GB; 36 MB |
| peak memory of a node that stores 110 MB/s | 85 MiB |
| ready after SIGKILL; fully replicated | 0.36 s; 0.55 s |
| bytes received after missing 20.0 MB | 20.2 MB |

## Clients

Measured on a busy, shared 32-core machine, with Node.js 20 and Python 3.11: the median of three runs, and their range. The
node is a release build without link-time optimization, with one replica on a tmpfs, so that the figures compare the clients. They include neither
replication nor a disk; see [Benchmarks](../docs/benchmarks.md) for those.

| client | payload bytes | round trip p50, µs | round trip p99, µs | 1,000 sends/s | 1,000 deliveries/s | client CPU per message, µs |
|---|---|---|---|---|---|---|
| Rust | 64 | 65 (61 to 180) | 585 (479 to 1,055) | 128 (125 to 134) | 759 (733 to 765) | 2.9 (2.7 to 3.3) |
| TypeScript | 64 | 199 (189 to 256) | 1,063 (687 to 1,955) | 67 (64 to 76) | 253 (197 to 268) | 20 (19 to 21) |
| Python | 64 | 183 (156 to 282) | 803 (585 to 1,382) | 67 (62 to 71) | 193 (159 to 210) | 22 (21 to 23) |
| Rust | 4,096 | 190 (184 to 190) | 1,481 (442 to 2,051) | 66 (62 to 80) | 28 (28 to 28) | 9.0 (8.0 to 9.4) |
| TypeScript | 4,096 | 118 (110 to 182) | 1,088 (687 to 1,965) | 38 (35 to 41) | 28 (28 to 28) | 63 (62 to 70) |
| Python | 4,096 | 254 (128 to 359) | 1,445 (496 to 2,020) | 33 (32 to 36) | 28 (28 to 28) | 51 (42 to 57) |

- **Sends:** one client and one group. Two loops each pipeline 500 sends and await them: 200,000 small or 50,000 large messages.
- **Deliveries:** the client then subscribes, and receives, checks and acknowledges that backlog.
- **Round trip:** from a send to both its result and its delivery, 3,000 times, one at a time.
- **CPU:** the client process's total, start-up included, per message sent and received.

Four CPU-bound Python workers on a shared subscription process 3.6 to 3.8 times as much as one (`sdk/benchmark_workers.py`).

```sh
.ci/run   # once: builds the TypeScript client and creates .venv
cargo build --release -p listcast -p listcast-client-tools
.venv/bin/python sdk/benchmark.py --directory /dev/shm
```
