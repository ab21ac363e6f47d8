# Large groups

Figures for groups of 40,000 members. The real peers ran release 0.1.0, and the simulated runs name their commits. Every run checks each
delivery. [The manual](../../docs/internals/forwarding.md#who-starts-a-multicast) has the mechanism.

## Simulated figures

The model is that of [scale.md](scale.md). Every run has 41,000 peers, a group of 40,000 and sends of 4 KB, and each figure comes from one seed.

```sh
cargo run --release -p listcast-scale -- SCENARIO --peers 41000 --members 40000
```

| Run | Commit | `SCENARIO` |
|---|---|---|
| A, B | 3765508 | `large-group --groups 1000 --rate 100 --large-sends 20 --simultaneous-senders 1`; B with `--sites 3` |
| C | 7a79e4c | `large-group --groups 100 --rate 10 --large-sends 5 --simultaneous-senders 2000` |
| D | 304cba1 | `large-faults --sites 3 --groups 1000 --rate 100 --large-sends 100 --faults churn,dead-senders` |
| E | 7a79e4c | `large-faults --groups 100 --rate 10 --large-sends 100 --faults dead-relays` |
| F | 7a79e4c | `large-faults --groups 1000 --rate 100 --faults half-dead` |

| | Target | A, one site | B, three sites |
|---|---|---|---|
| Frames per receiver of a lone send: the message and the last sequence | 1.02 copies | 2, of 4,160 bytes together | the same |
| Of those, frames into the two remote sites | 2 copies | | 4 |
| Bytes from the sender | 150 kB | 78 kB | 83 kB |
| Last member, p50 and the slowest of 20 sends at 10/s | 500 ms | 29 and 258 ms | 123 and 268 ms |
| p99 of small groups, alone and beside those sends | unchanged | 6.3 and 5.6 ms | 182 and 182 ms |
| The primary meanwhile | not swamped | 1.2 MB/s sent, 12% of a core | 1.3 MB/s sent, 15% of a core |
| The sender dies before its multicast: last member | | 0.82 s | 0.81 s |
| Fetches in any of these | | 0 | 0 |

| Case | Last member | Cost |
|---|---|---|
| 2,000 members send at once (C): 80 million deliveries | p50 1.2 s, p99 2.4 s | No failed send and no fetch. The primary sends 6.3 MB/s and uses 60% of a core |
| 2% churn a minute, three sites (D): members online for 5 s or more | p50 175 ms, p99 353 ms; target 500 ms | 1.01 multicasts per delivery, 425 fetches |
| The same, with the members that have just returned | p50 1.0 s, **p99 1.6 s** | The p99 of all deliveries is 306 ms |
| 30 senders in a row die before their multicast (D) | 0.94 s | 46 fetches, 9 multicasts, 4.9 MB from the primary |
| A relay dies each second with a message that it has acknowledged (E) | p50 29 ms, **p99 536 ms** | 12 fetches, 1.01 multicasts per delivery |
| Half of the members, and so of the cluster, die at the instant of a send (F) | 8.2 s; half of the survivors within 0.4 s | 607 kB from the sender, 2,319 fetches. All are marked down after 25 s, and no survivor is |

A member that restarts gets its first message only after the directory has reached the primary, which takes up to 1 s.

## Real peers

[fleet.md](fleet.md) has groups of 40,000 node processes at 10 sends a second. The figures below are
measured at `c69362d` on one 32-core AMD EPYC virtual machine that other work kept busy, with embedded peers that each have their own
socket. Sends are 4 KB.

| Members | Cores obtained | Sends/s | Acknowledged | Last member, p50 and slowest | CPU per delivery |
|---|---|---|---|---|---|
| 4,000 | 3 to 4 | 8 | 100% | 76 and 274 ms | 101 to 108 µs |
| 10,000 | 7.3 | 10 | 100% | 1.2 and 1.7 s | 80 µs |
| 40,000 | 12 | 1 | 100% | 1.3 and 1.8 s | 370 µs |
| 40,000 | 10 | 2 | 100% | **7.6 and 23 s** | 223 µs |
| 40,000 | 12 | 5 | **92%** | 20 s | 320 µs |
| 40,000 | 14 | 10 | **45%** | 90 s | 103 µs |

The CPU time includes the idle work of every peer. The rows for 40,000 are consecutive phases of one run, which had 30 threads
and obtained less than half of their cores; 10 sends a second need about 30 (extrapolated). **That run sustained one send a second.**
The group caught up 80 s after the load: all 7,280,353 deliveries were right, and none was missing. A send that was not
acknowledged ended as unknown. The primary does not slow senders down when the fan-out falls behind.

This repeats the run. It needs 20 GB and about 6 minutes, of which the start takes over 3.

```sh
directory=$(mktemp -d -p /dev/shm)
head -c 32 /dev/urandom | base64 > "$directory/secret"
for index in $(seq 0 9); do
  target/release/listcast bench fleet run --embedded --nodes 4000 --driver-threads 3 --groups 100 --large-groups 40000 \
    --machines "$(seq -s, -f '127.77.0.%g:7000' 1 10)" --machine-index "$index" --secret-file "$directory/secret" \
    --dir "$directory/data-$index" --output "$directory/result-$index.bin" --latency-limit 500ms \
    --phase duration=10s,rate=1,large-group-rate=1 --phase duration=10s,rate=1,large-group-rate=2 \
    --phase duration=10s,rate=1,large-group-rate=5 --phase duration=15s,rate=1,large-group-rate=10 \
    2> "$directory/log-$index" &
done
wait
target/release/listcast bench fleet report "$directory"/result-*.bin --timeline
```
