# The stages of a send

## Problem

[The fleet's median](fleet-time.md) was 82 ms, and 70 ms of it were not attributed.

## Method

With the log target `listcast_wire::timing` at the level `trace`, every process logs the stages of the sends whose payload's hash is a multiple of 256. The benchmark's driver reads the lines, moves them to the reference clock, and
keeps at most 50,000 for each machine. The report joins them by that hash. Otherwise a stage reads one global variable.

| Option | Why not |
|---|---|
| Timestamps in the messages | They change the wire format, and every message pays for the flag |
| A histogram for each stage | Percentiles of parts do not add up, and a hop's time needs both ends |

The kernel's receive timestamp separates the network from the wait for the node. A `flush` ends when the node has sent all datagrams of that iteration, or when this one has arrived, if that is earlier. So it includes a fast network.
The backups' stages are one part, because an append does not show which of its entries are sampled.

## The parts

All figures are measured, in milliseconds, in one run each of commit 4d7213a0 without link-time optimization. A column is the mean of the sampled deliveries around its percentile. The tenth has 50 machines of 4 cores with 300 nodes each,
and its floor had a p50 of 22 ms and a p99 of 99. The dense cluster has 256 nodes with 3 replicas on 20 cores, at 56,000 sends/s.

| Part | Tenth, 25,000 sends/s: p50 | p99 | Tenth, 50,000 sends/s: p50 | p99 | Dense: p50 | With `--primary-multicast` |
|---|--:|--:|--:|--:|--:|--:|
| The application's delay of the call | 1.3 | 2.1 | 1.8 | 9.6 | 0.1 | 0.3 |
| Sender: API and wake-up | 0.7 | 1.6 | 1.4 | 4.3 | **4.1** | **2.9** |
| Sender: flow control and flush | 0.2 | 0.3 | 0.4 | 0.3 | 0.3 | 0.2 |
| Network to the primary | 1.3 | 4.8 | 2.2 | 5.4 | 0 | 0 |
| Primary: socket queue | 0.5 | 4.2 | 2.5 | **32.0** | 1.4 | 1.7 |
| Primary: queue and pacing | 0.1 | 0.1 | 0.2 | 1.8 | 0 | 0 |
| Primary: batch wait | **3.1** | **9.6** | **10.3** | **31.1** | **3.7** | **4.1** |
| Primary: own sync | 2.0 | **12.2** | 4.2 | **24.3** | **3.4** | **3.0** |
| Primary: rest of the quorum | **4.4** | 7.6 | **10.5** | **24.7** | 2.0 | 1.6 |
| Primary: flush | 1.0 | 2.5 | 3.2 | 15.9 | 0.4 | 1.7 |
| The reply, and the sender's multicast | 0 | 0 | 0 | 0.7 | **4.2** | 0 |
| Network and relays to the member | **4.0** | 7.5 | 3.7 | 7.9 | 0.1 | 0 |
| Member: socket queue | 1.1 | 3.1 | 1.6 | 4.0 | **3.9** | **2.7** |
| Member: order and repair | 0.1 | 0.3 | 0.2 | 0.7 | 1.5 | 0 |
| The application's API and wake-up | 1.1 | 2.1 | 1.4 | 5.9 | 0.4 | 0.3 |
| **Sum** | **20.8** | **58** | **43.6** | **168** | **25.5** | **18.5** |
| All deliveries | 23.0 | 70 | 42.0 | 213 | 27.1 | 17.9 |

The sums differ from the last row because they are a sample, of 2,000 to 5,000 sends on the tenth. So a column for the p99 has only a few dozen sends.

On the tenth at full load, the shard has 31 of the p50's 44 ms, and 130 of the p99's 168. The quorum's part includes two more hops of the network. The deliberate waits are the batch's 10 ms, and about 1.3 ms twice for the primary's pauses (calculated).
Flow control and the report delays have no part in either percentile. In the dense cluster, the three pauses of the sender and the member have 12 ms.

## The intervals

[The moderation's](wake-up-moderation.md) interval was 160 times the run-queue delay beyond 130 µs, so it went from nothing to its limit within 62 µs. A primary then alternated between no batch interval and 20 ms. That explains the tenth at half load, where
the batch wait is 3 ms at the p50 and 12 at the p90. For a given number of batches, equal intervals give the shortest mean wait.

The variants ran side by side on a 32-core virtual machine, each on four cores of its own. This resembles a machine of the fleet, without the network:

```sh
listcast bench --nodes 300 --groups 6000 --shards 2 --rate 1600 --max-group-rate 50 --node-argument=--primary-multicast \
  --driver-threads 2 --driver-poll-interval 1ms --warm-up 4s --duration 14s   # the nodes at nice 10
```

Four runs each, without link-time optimization:

| Variant | p50, ms | p99, ms | Node CPU per send, µs | Fsyncs per send |
|---|---|---|---|---|
| Unchanged | 16; 18; 16; 13 | 32; 31; 31; 31 | 985; 884; 967; 1,006 | 0.6; 0.3; 0.6; 0.8 |
| No batch interval | 7.8; 7.0; 7.0; 6.5 | 18; 17; 17; 17 | 1,356; 1,430; 1,412; 1,388 | 1.6; 1.9; 1.8; 2.0 |
| A batch waits for at most 8 inputs | 7.6; 7.2; 7.0; 6.3 | 17; 17; 17; 15 | 1,308; 1,338; 1,339; 1,363 | 1.3; 1.5; 1.5; 1.8 |
| The log thread preempts, with a time slice of 100 µs | 15; 9.2; 17; 7.6 | 32; 30; 31; 29 | 1,016; 1,202; 893; 1,236 | 0.5; 1.1; 0.3; 1.3 |
| So do the replicas' event loops | 6.9; 6.7; 6.8; 11 | 22; 23; 24; 34 | 1,531; 1,521; 1,534; 1,384 | 1.7; 1.8; 1.7; 1.0 |
| A primary sleeps until its next batch, and no replica pauses during a commit | 7.3; 13; 7.6; 6.1 | 26; 30; 26; 22 | 1,313; 1,177; 1,273; 1,324 | 1.4; 0.6; 1.3; 1.8 |

**The deliberate waits are not free to remove.** Every variant lies on one curve, on which half the latency costs 40% more CPU time. The wrong guess was that the scheduler's priorities or better placed pauses would leave it.
They mostly lower the replica's own run-queue delay, which switches the batch interval off.

### A steady interval

The batch interval is now the geometric mean of a scale and of the delay's mean over about a second. The first series has thin link-time optimization, and two clusters for each variant in a run:

| Load | Variant | p50, ms | p99, ms | Node CPU per send, µs |
|---|---|---|---|---|
| 1,600 sends/s, two runs | Unchanged | 6.7; 7.4; 7.4; 6.8 | 27; 29; 29; 27 | 1,217; 1,094; 1,108; 1,165 |
| | A scale of 1 s | 6.4; 6.3; 6.5; 16 | 16; 16; 16; 49 | 1,286; 1,261; 1,231; 964 |
| | **2 s** | 6.4; 21; 6.4; 6.5 | 18; 42; 15; 16 | 1,242; 868; 1,221; 1,245 |
| The same, while the hypervisor took a fifth of the CPU time | Unchanged | 22; 21 | 156; 123 | 1,035; 1,046 |
| | 1 s | 20; 20 | 139; 143 | 1,035; 1,047 |
| | **2 s** | 21; 20 | 121; 139 | 1,018; 1,017 |
| 2,600 sends/s | Unchanged | 19; 20 | 32; 34 | 594; 635 |
| | 1 s | 16; 16 | 28; 28 | 625; 629 |
| | **2 s** | 18; 19 | 32; 33 | 597; 609 |

So a lightly loaded machine has about half the p99, for 8% more CPU time, which it has to spare. A loaded one is unchanged. A primary still has two states at a light load, because long batches raise its own delay.

On another tenth at 50,000 sends/s, the scale of 1 s had a batch wait of 7.6 ms instead of 10.3, with 0.25 fsyncs per send instead of 0.20 and 3% more CPU time. Its p50 was 43 ms instead of 42, because the other parts were longer on those machines.
That gain is not worth CPU time at full load, so the scale is 2 s. The tenth has not run with it.

One run each of the dense cluster, with thin link-time optimization. All but the first have the scale of 1 s:

| Variant | p50, ms | p99, ms | Node CPU per send, µs | The driver's |
|---|--:|--:|--:|--:|
| Unchanged | 22.5 | 39 | 294 | 80 |
| **A primary pauses for an eighth of its batch interval**, instead of up to 2.5 ms | 20.5 | 38 | 296 | 79 |
| That, and every pause is a geometric mean too, with a scale of 250 ms | 17.4 | 29 | 307 | 83 |
| The same with 100 ms, and batches of 32 inputs | 16.4 | 35 | 321 | 83 |
| The third row with `--primary-multicast` | 11.8 | 20 | 288 | 92 |

## What stands in the way

- **The dense cluster misses its p50 of 9 ms.** A send that its sender multicasts waits for three pauses, and shorter ones cost CPU time. Only the primary as the source removes one, and saves the CPU time that shortens the others: see the last row.
  It is not the default, because it pays only where the members share the primary's machine. Elsewhere it loads the one process that limits a shard.
- **On the tenth, 22 of the 42 ms are the floor's.** The batch wait is the only large deliberate part, and half of it costs about 10% of the nodes' CPU time (extrapolated from the two tenths). It needs a cheaper batch, which now takes three syncs and about ten wake-ups.
- **The commit takes 15 ms**, of which the primary's own sync has 4 and the network about 5. Dividing the rest needs stages on the backups.
- **The p99 is in the shard too**, with 15 to 30 ms in each of its parts at once. That suggests a primary's machine that stalls, rather than one wait.
