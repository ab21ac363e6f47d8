# Many groups: shard size, checkpoints and creation

## Problem

With 256 peers, throughput fell by 60% from 1,000 to a million groups. A shard split at 8,192 groups, because a copy
encoded it in one piece, and 128 small shards took 1.9 fsyncs per send instead of 0.2.

All figures are measured on an idle 32-core virtual machine, with every delivery checked:

```sh
listcast bench --nodes 256 --replicas 3 --write-quorum 2 --node-cpus 0-15 --driver-cpus 16-19 \
  --groups 1000000 --rate 32000,38000 --duration 13s
```

Wake-up moderation keeps the cores busy at any high rate, so deliveries per CPU-second mostly follow the offered rate. The
figure that tells variants apart is p99 at a fixed rate, and two runs of one variant can differ by a factor of two.

## Shard size

| Option | Result |
|---|---|
| Small shards whose children stay on one replica set | Rejected on paper: every repair scatters them, and a failure starts all their copies at once |
| Large shards, encoded in one piece | Rejected on paper: 35 MB would stall a primary for about 100 ms (estimated) |
| **Split at 64 MiB of encoded state, and copy a copy-on-write snapshot in batches** | A million groups stay in 8 shards, at 0.1 to 0.2 fsyncs per send |

The cost is concentration: the largest node has 225 MiB instead of 120, and one shard's failure affects more groups.
Simulated shards fit one batch, so 2,000 seeds were also run once with batches of one record and a window of one part.

## Checkpoints, change by change

Without link-time optimization. Each figure is one run.

| Change | Groups | Sends/s | p99 without, ms | With | Kept |
|---|--:|--:|---|---|---|
| Limits ten times as large, alone | 1,000,000 | 32,000 | 63 | over 1% failed | Only with the next row |
| Limits that vary by 35%, and a checkpoint thread at nice 10 (not measured apart) | 20,000 | 50,000 | 96 | 52 | Yes |
| Limits ten times as large, after that | 1,000,000 | 34,000 | 119 | 54 | Yes |
| A sync of the row store after each MiB | 1,000,000 | 34,000; 40,000 | 54; 201 | 48; 68 | Yes |
| The same | 20,000 | 52,000 | 143; 58 | 94; 68 | No visible effect |
| Limits three times as large instead of ten, with that sync | 1,000,000 | 34,000 | 48 | 117 | No |
| Limits up to four times as large on a busy host, for 20 s | 20,000 | 52,000 | 102; 104 | 1,016; 52 | Yes. The first run is unexplained |
| No early split of a shard whose calls arrive in batches | 20,000 | 50,000 | 129 | 96 | Yes, though within the noise |
| mimalloc without huge pages | 20,000 | 54,000 | 193; 82 | 279; 125 | No |
| The same, after the other changes | 20,000 | 52,000 | 1,016; 52 | 55; 51 | No: unproven, and about 1 MiB more per node |
| The same | 1,000,000 | 40,000 | 176 | 63 | No, but worth repeating |
| mimalloc with huge pages | 20,000 | 42,000 | 50; 360 | 52; 44 | No: 11 MiB more per node |

Not measured by themselves: staging in repeated passes, freeing a checkpoint's rows off the log thread, and keeping a
recycled log file long.

The wrong guess was that rarer checkpoints would help alone. The replicas of a shard have the same log, so they checkpointed
together, and a quorum hid nothing. Rarer checkpoints only made that stall longer.

A checkpoint of cold groups rewrote a page of the B-tree for every few rows. [group-log.md](group-log.md) compares the layouts.

## The result

Commits ff48511 and c181c7c, alternately, three runs each, with link-time optimization. Other changes lie between them too.

| Groups | Sends/s | Deliveries/s | p99 before, ms | p99 after, ms | Per CPU-second, after |
|--:|--:|--:|---|---|---|
| 1,000 | 56,000 | 516,000 | | 39; 40; 38 | 30,500 to 30,900 |
| 1,000 | 62,000 | 566,000 | | 61; 43; 52 | 32,200 to 33,300 |
| 20,000 | 48,000 | 455,000 | 56; 53; 47 | 41; 45; 38 | 26,200 to 27,200 |
| 20,000 | 52,000 | 491,000 | | 102; 46; 41 | 28,000 to 28,400 |
| 20,000 | 56,000 | 531,000 | | 61; 56; 53 | 29,900 to 30,000 |
| 1,000,000 | 32,000 | 309,000 | infinite; infinite; 3,080 | 104; 76; 78 | 18,600 to 19,100 |
| 1,000,000 | 38,000 | 364,000 | | 60; 102; 76 | 21,400 to 22,000 |

**The target of under 10% is missed.** A million groups sustain 364,000 deliveries/s at a p50 of 23 ms, 29% below 1,000
groups, and no phase above met the p99 limit of 50 ms. Lower rates were not tried. Two of the three earlier runs with a
million groups also failed the check, under overload and with `--drain-timeout 10s`; the cause was not examined.

At 20,000 groups the largest node ends at 42 to 44 MiB instead of 25, in a longer run at higher rates.

## The rest of the tail

Timers around the event loop's steps showed what remained after the group log. Idle 32-core machines, no link-time optimization.

| Finding | Change | Its own gain |
|---|---|---|
| In two of three runs, one window of small batches split shards of 125,000 groups. Each split stalled its replicas for 70 to 370 ms, and copies followed | An early split needs one more busy window per 4,096 groups | The slowest delivery at 28,000 sends/s was 460 to 960 ms in 10 of 12 runs, and then at most 225 ms in 6 of 6 (not alternated) |
| Moderation needed two samples of 40 ms and 8 wake-ups, and the run queues filled meanwhile | Without an interval, 16 inputs end a sample | 20,000 groups, 4 s at 42,000 sends/s: slowest delivery of the first second 157, 109 and 147 ms before; 59, 92 and 86 after. None at 58,000 |
| The first two checkpoints had the smallest limits, and the first had no jitter | A checkpoint is deferred by 10 s or until four times the limit, always with jitter | Not measured apart |
| A staging step could copy megabytes, and a primary checked 8,000 groups at once | Steps end at 512 KiB, and timer batches at 1,024 keys | Not measured apart |
| A restarted replica acknowledged nothing before a checkpoint, although the open syncs what it recovers | That checkpoint runs in the background | Restart of all storage nodes with 100,000 groups and 200 MB: 7.4, 5.9 and 4.8 s before; 0.82, 0.91 and 0.96 after (busy machine, with the two rows above) |

These did not help, at 20,000 groups and 58,000 sends/s (p99 in ms; each pair alternated):

| Variant | Without | With |
|---|---|---|
| A longest pause of 7 ms instead of 10 | 57; 76; 48 | 96; 54; 90 |
| Of 5 ms | 57; 76; 48 | 606; 242; 295 |
| Backups pause twice as long | 147; 168; 123 | 70; 176; 127 |

A longest pause of 12 ms gave 113, 78 and 66 ms against 147, 168 and 123. It adds 3 ms to p50 and passed no higher rate, so it was not kept.

A suspected regression between c181c7c and a945cf0 was small. In six alternating runs each, with thin link-time optimization, nothing
differed up to 48,000 sends/s. At 52,000, p50 was 10% higher and deliveries per CPU-second 1.7% lower, and neither commit passed the p99
limit in any run. The commit that causes it was not searched for.

## Creation

A creation sent each member a datagram with its status. Statuses for one member now wait up to 50 ms under load and share a
frame, and go earlier with any other output that names the member. A crash in that time loses them, and an
[audit](membership-audit.md) repeats them.

| Variant | 20,000 groups, s | 200,000 groups, s |
|---|---|---|
| No batching | 0.37 | 3.22 |
| Statuses and replies held together for 10 ms | 0.44 | 3.44 |
| **Statuses alone, for 50 ms** | 0.39 | 3.18 |
| The same for 200 ms | 0.42 | 2.99 |
| Held together for 10 ms, with `--create-concurrency 16384` | 0.24 | 2.80 |
| Statuses alone for 50 ms, with that option | 0.26 | 1.87 |
| NATS with fsync, with that option | 0.97 | 12.2 |

The guess that the statuses limit creation was wrong. With 2,048 creations in flight, a round trip takes about 31 ms, most
of it in the pauses of wake-up moderation, and shorter pauses cost more CPU than they save (3.93 s at 3 ms).

In the final runs 20,000 groups took 0.34 to 0.37 s, against 0.37 to 0.41 s before, and a million 13.4 to 13.9 s, against 18
to 25 s. With 16,384 in flight, 200,000 groups became slower, 2.0 to 2.6 s against 1.6 to 2.1 s, probably because fewer
primaries share the work. **The target of ten times NATS is missed.**

Ten times NATS is 0.12 s for 20,000 groups. The work of a creation and its wake-ups add up to about 0.1 s on 20 fully used cores
(estimated), so the target is at the roofline. A longest pause of 5 ms gave 0.31 to 0.35 s instead of 0.36 to 0.39, and costs the sends far more.

About one creation of 20,000 groups in 40 takes 3 s. Ninety-five runs with debug logs did not repeat it. One of them showed a peer without
a directory for 0.7 s after its admission, which was marked down meanwhile, so a race in the cluster's first second is the suspect.

## Whole-shard work in steps

A list of groups, an activation, a decommission, the key list of a snapshot, the growth of a hash table and the sweeps of soft state each took time in
proportion to the shard. One structure replaces their separate limits: groups, callers and watches are partitioned by hash range, 512 entries at most. A table
grows by splitting one partition, a shard splits between two, and a scan resumes at a hash (`service/scans.rs`).

| Alternative | Why not |
|---|---|
| An index by name, for lists | It costs every creation, and serves one of the three orders. Not built |
| A B-tree by hash | Four or five levels for each of about ten lookups per send. Not built |
| Scanning a dense table backwards | No stable cursor for a snapshot, and its growth still stalls. Not built |

`cargo run --release -p listcast-shard --example measure_shard -- PEERS GROUPS LARGE_GROUP_SIZE` runs one primary at 1,700 calls/s. The table has its longest
step in ms of CPU time, before and after, one run each on a virtual machine of 4 cores. That machine was about 1.5 times as fast during the runs before.

| Operation | 150,000 peers, 10,000 groups and one of 40,000 | 3,000 peers, 150,000 groups |
|---|--:|--:|
| Creations | 82; 6.4 | 753; **12** |
| Each group's first send | 4.6; 2.3 | 9.5; **10.5** |
| Retained sends | 6.2; 3.1 | 2.6; 6.0 |
| Joins | 0.5; 1.2 | 16; **38** |
| A list by name, by rate | 2.3, 3.4; 1.2, 1.4 | 20, 31; 1.8, 2.9 |
| 25 decommissions a second | 5.3; 2.4 | 79; 3.5 |
| Expiry and archiving | 16; 3.3 | 21; 7.0 |
| A new epoch on the same process | 10; **11** | 168; **206** |
| A split | 13; 5.3 | 46; **36** |
| The large group's creation, a check of its acks | 23, 11; **24, 14** | |

Steps over 10 ms remain for a group of 40,000, which is checked whole about every 7 s, and in very large shards. There, the profile of a new epoch shows the old service
being freed. The step of 38 ms is unexplained. Side by side on one machine, three times, a creation took 166, 144 and 196 µs before and 115, 134 and 112 after, and a send 33, 35 and
35 µs against 31, 33 and 29. That includes each recipient's cached index in the directory; lookups by ID had been 31% of the profile.

A checkpoint's step now stages as many records as have changed since the previous step, plus 64. That replaces the passes, of which the last had no bound.
The first version of the example blamed checkpoints for stalls of 100 to 340 ms. That was wrong: it ran the storage engine inside the step.

Simulated shards fit one step, so 2,000 seeds also ran with two groups per step and 20 ms between steps. None gave a wrong answer. One stayed unavailable with two replicas, as did one of 1,500
with the real constants.

### Memory

By `heaptrack`, in the first column's run with every message retained: a running checkpoint 27 MB, groups 22, callers 11, the directory 10, queued statuses 8 and the index of
lagging peers 6. After that, a caller was cut from 152 to 80 bytes by keeping it encoded, and a key of that index from 24 to 8.

The growth to 102 MiB in 160 s of retention was taken for a leak, but follows the checkpoints. Eight real nodes retained 1,700 sends/s in 10,000 groups for 900 s. The largest had 44 to 81 MiB
in samples 30 s apart, with no trend, and a peak of 98.

### Old `joined` events

Members delivered them in hash order, so all acks reached one primary at a time, and without any limit once no message had arrived for 200 ms. 64 nodes with a million groups on 4 cores, at 5,000
sends/s from the moment of the subscription, in phases with pauses between them. The benchmark's wait for those events was removed. One run each; with 1,000 groups the p99 is 104 ms.

| Rule | Acknowledged per phase, % | p99, ms | Longest stall, s |
|---|---|---|--:|
| 1,000 a second per member while messages arrive | 99.999; 96.3 | 3,080; infinite | 11 |
| Ordered by reversed hash, and slower with the queueing delay | 100; 99.86 | 104; 7,733 | 9.5 |
| The same, with a slowdown of at most 16 | 100; 100; 100 | 92; 1,475; 1,835 | 2.3 |
| **Also 40,000 a second per shard while none arrives** | 100; 100; 100 | 209; 172; 250 | 0.5 |

The price is that a member of 150,000 groups may need many minutes for those events while the cluster is busy. A group's first message still brings its `joined` at once.

### A million groups against a thousand

64 nodes with three replicas, for 40 s, without link-time optimization. Each row is one pair of runs.

| Machine | Sends/s | Nodes' CPU per send, µs | More | Deliveries per CPU-second lost |
|---|--:|---|--:|--:|
| 4 cores, otherwise idle | 5,000 | 462; 540 | 17% | 12% |
| 32 cores, at a load of about 60 | 8,000 | 426; 578 | 35% | **24%** |
| The same | 8,000 | 439; 556 | 27% | 19% |

The target of 20% concerns the highest rate of 256 nodes, which was not searched. A million groups take 9 to 11% more datagrams. An earlier profile with 500,000 divided the rest among cache misses in the members' tables, in the shard's and in `malloc`.
A run with huge pages for the heap overloaded the shared machine, and shows nothing.
