# The tail of a loaded node, and threads for its I/O

## Problem

`listcast bench --nodes 5 --groups 20000 --node-cpus 0-19 --driver-cpus 20-31 --search --latency-limit 20ms` stopped at half of the saturated rate, and at saturation the p99 was ten times the median.
Every rate and latency here is measured on an idle 32-core virtual machine, with thin link-time optimization and every delivery checked. Semicolons separate alternating runs.
*Saturated* is `--phase rate=400000,window=300`, for 3 to 5 s. The profiles are from a busy machine.

## The causes of the tail

| Suspect | Evidence at ef3b2350 | Verdict |
|---|---|---|
| **The window of the busiest group** | The saturated p99 was 88 to 111 ms on disk and on tmpfs. With threads, 3% of 100,000 sends/s were refused while no thread was saturated | The main cause above 65,000 sends/s |
| **Staging a checkpoint** | It takes 4% of the loop, but half of it for up to a second. The limit of 48 KiB per iteration keeps the batches from growing meanwhile | The cause from half of the saturated rate on. [The shards' thread](worker-threads.md) takes all queued input before each step |
| The disk | At 65,000 sends/s the p99 was 12.8; 11.0; 12.3 ms, and 8.5; 9.2; 15.1 on tmpfs | 1.4 ms of the median, and no tail |
| Log files that grow with zeros | See below | No |
| Acks and reports for all groups at once | Reports took at most 3 ms of any 10 ms, and acks less | No |
| The driver | Its schedule was at most 0.64 ms late at the p99 | No |

The earlier result of the search did not repeat: ef3b2350 passed at 65,000 sends/s in three phases of 6 s.

**The window.** While a shard has other callers, a group may raise the latency to 1.25 times its base, and otherwise gets 1 MB/s per sender. But under load every latency exceeds that, whoever causes it.
A call is charged 586 bytes, so five senders got 8,500 sends/s for the busiest group. That group has 9% of the sends, **which limited the whole benchmark to 95,000 sends/s** (calculated). The limit had been taken for the CPU's.

A group may now also keep a quarter as much in flight as the sender's other groups, of which one call each is counted. By Little's law that adds at most a quarter to the queue that they cause, which is what the rule meant.
Counting all their calls was rejected on paper: five flooded groups would raise each other's limits without bound. A sender whose only group is busy still gets 1 MB/s on a loaded shard.

## When the threads run

`crates/node/src/load.rs` samples the event loop's CPU time every 50 ms, and only while inputs are frequent. The threads start when the loop has run for 70% of
two samples and the process may use several cores. They stop after a second below 20%, or after a second in which the loop has waited for a core a quarter of the time.

## The send thread

The transport numbers a packet and writes its plaintext, and leaves the encryption to the batch. So nonces are still chosen on one thread, and a batch's bytes can be read only after their encryption.
A datagram that is copied or put into an envelope is encrypted at once. A node without the thread takes the same path. At most 16 batches of 256 KiB wait, and then the producer does.

## Each change's own gain

Saturated, with five nodes. The rows of one block are from one machine.

| Build | Sends/s, thousands | p99, ms |
|---|---|---|
| ef3b2350 | 88; 95; 96 | 109; 88; 100 |
| The shards' thread and the send thread, with the old window | 112; 114; 115 | 111; 109; 109 |
| | | |
| The new window, on one thread | 103; 103; 111 | 57; 48; 30 |
| With the shards' thread | 137; 143; 147 | 20; 19; 18 |
| And the send thread | 145; 155; 158 | 20; 18; 17 |
| And prefetching the memberships of a datagram's multicasts (bdd1440f; removed) | 143; 154; 159 | 19; 19; 16 |

With the network on its own thread too, the member and the connections remain on the event loop. These runs have `window=500`, and each lacks one change:

| Build | Sends/s, thousands | At 150,000 sends/s: p50, ms | p99 |
|---|---|---|---|
| All changes | 201; 206; 195 | 8.5; 8.2; 9.7 | 28; 31; 30 |
| Without the slices: a period's reports leave in up to 12 parts, over its last eighth | 185; 192; 181 | 9.7; 8.7; 9.5 | 32; 20; 33 |
| Without prefetching the memberships of the next 24 multicasts from the network thread | 191; 176; 200 | 9.7; 9.2; 9.7 | 31; 31; 24 |

The slices were meant for the p99, and did not change it. The gain of the prefetching is within the noise. The first row also ran first in each round.
The unresolved calls are now hashed instead of sorted twice. That was not timed by itself: the sorted maps had 1.9% of the loop, and the replacement has 1.8% of what is now half as much work.

Testing a token's empty prefix with `memcmp` took 1.3% of the loop in the profile, because its masked load from a dangling pointer is slow. That call is skipped.

## What did not work

| Tried | Result at 110,000 sends/s: p50, ms | p99 |
|---|---|---|
| Unchanged | 8.2; 7.2; 7.6 | 19; 19; 18 |
| A log that grows by an eighth as a sparse file, for frames of 8 KiB or more | 8.1; 6.7; 7.2 | 17; 19; 17 |
| The same with `fallocate` | 7.7; 7.3; 7.3 | 17; 19; 19 |
| Huge pages for the heap | 7.6; 12.8; 6.9 | 51; 33; 17 |

A thread that only receives and decrypts, and one that writes to the connections, were not built. They would take 4% and 3.5% off the loop, and the first would let timers expire before earlier datagrams are read.
[Moving the whole transport](worker-threads.md) takes more, and keeps that order.

## The driver

At 200,000 sends/s each application's thread uses 62% of a core, and the pacer 59%. The whole driver takes 3.6 cores there and 2.6 at 60,000 sends/s, because its batches grow.
So a send costs it 7 µs at the margin, and 300,000 sends/s would take 4.3 cores and about 76% of each thread (extrapolated). No cluster was fast enough to confirm that. `--separate-senders` divides each thread in two.

## One hot group

Six members on six nodes (`--nodes 6 --groups 1 --seed 2`) saturate at 149,000; 157,000; 156,000 sends/s with the shards' thread and the send thread, with a p99 of 51; 41; 41 ms.

## The dense cluster

256 nodes on 20 cores, as in [dense-cluster.md](dense-cluster.md), at 56,000 sends/s or 530,000 deliveries/s, for 3 s. **Both targets are missed.**

| Variant | p50, ms | p99, ms |
|---|---|---|
| Pauses of up to 10 ms | 27; 30; 27 | 45; 100; 42 |
| Up to 5 ms | 36; 19; 21 | refusals; 66; 72 |
| 30 times the run-queue delay instead of 160 | 24; 23; 23 | 74; 76; 61 |
| | | |
| ef3b2350 | 28; 25; 31 | 76; 51; 86 |
| With the threads | 28; 34; 28 | 53; 156; 45 |
| And `--primary-multicast` | 19; 23; 19 | 49; 42; 63 |

The nodes already use 13.5 of their 15 cores, so a shorter pause buys its median with the p99, and the pauses stay. 1.5 million deliveries/s would leave 10 µs of a node's time for each.
A delivery takes 0.8 datagrams, and their system calls alone take about 8 µs (from a profile of 128 nodes).

**At 80,000 sends/s, about 3% are refused, and the p99 is 344 ms** in four of six runs with and without the threads; the other two were worse. That matches the busiest group's window again (calculated): its three members
send little else, so each gets 1 MB/s, or 5,100 of the group's 7,200 sends/s together. The pauses' jitter counts as that group's queue.
Commit a95278ce adds the jitter to the group's target. Of 75,000 sends/s, 74,000; 52,000; 64,000 were then acknowledged, against 60,000; 72,000; 60,000.
The host was contended, and four of those runs were short of CPU. So the gain is not shown, and 1fdedc46 removes it. It should be measured again on a quiet machine.

## The sparse cluster

With `--nodes 256 --groups 5000 --shards 2 --rate 2000 --duration 5s`, a send took 1,756; 1,827; 1,678 µs at ef3b2350, and 1,934; 1,882; 1,857 near a95278ce: **7% more** at the median.
A node's resident memory, shared code included, rose from 23.7 to 25.9 MiB. Many other features lie between the two builds, and which change costs the time was not examined.
