# Where a fleet machine's CPU time goes

## Problem

A machine of the reference fleet was 78% busy, and one that loses 30% of its CPU time is then saturated and decides the p99. [Earlier entries](cold-node.md) had exhausted the small changes to a delivery.
So this one starts from the counters and profiles of a tenth of the fleet: 50 machines of 4 cores with 300 nodes each, 50,000 sends/s, churn, and every message retained. Every figure is measured in one run unless it says otherwise.

## The parts

With [the primaries as the source](multicast-source.md#large-clusters), and before the changes below. The machines have no cycle counters, and system calls were not counted again.

| Per send | Count | CPU, µs |
|---|--:|--:|
| Nodes without a shard | | 727 |
| Primaries | | 173 |
| Backups | 0.35 syncs, with the primary's | 161 |
| Applications | 2.0 context switches | 215 |
| Deliveries | 10.8 | |
| Iterations of event loops; context switches of nodes | 12.0; 17.6 | |
| Datagrams | 15.6 | |
| Frames of multicasts; calls; frames of reports | 10.9; 1.0; 0.63 | |
| Bare acknowledgments; pings; directory batches | 0.41; 0.11; 0.15 | |
| Key agreements | 0.15 | |

In one machine's profile, the event loops had 26% of its time, the applications 6%, the log and row threads 3%, and the holders' threads 2.5%. The virtual network and the virtual machine's memory management had 20%, and 40% was idle.

## Each change's own gain

| Change | Gain | Measured in |
|---|---|---|
| The primaries multicast | 7% of the nodes' CPU time, and a p99 of 225 ms instead of 336 | The tenth |
| A static, profile-guided build, against one without link-time optimization | 36; 32; 31; 30% of a node without a shard | Four mixed clusters |
| [Busy processes ignore loss signals](loss-redundancy.md#one-hosts-loss-doubled-a-fleets-deliveries) | Up to 5.1 datagrams per send while one host loses packets | The copies of one phase of the tenth |
| A holder pauses between the passes of its scrub | Up to 40 MB/s of reads, and 2.5% of a machine | What the scrub took on the tenth |
| No flush after a delivery over an idle link, and no call for the threads on a node without them | 2; 3; 4%, together with the other commits from d7d182dd to b0f59f44 | Three mixed clusters |

A *mixed cluster* has 300 nodes on four cores at 1,000 sends/s, which take the variants in turn. The logarithm of each node's CPU time over 20 s is regressed on that of its wake-ups, with a standard error under 1%.

**The tenth's first executable had lost the profile of five hot crates.** One crate had gained a dependency since the training. That changes the hash in each symbol of every crate above it, and LLVM ignores a profile's unknown symbols without a warning.
The sign was a function in `perf report` that a profile-guided build inlines. `deploy/build-with-pgo` now fails on such a profile.

## Result

| Tenth | CPU of the nodes per delivery, µs | The floor's, with its applications | Ratio | Copies per send, in the worst phase |
|---|--:|--:|--:|--:|
| [Before](slowed-tenth.md), without link-time optimization | 113 | 63 | 1.79 | |
| With the incomplete profile and the primaries as the source | 101 | 67 | 1.51 | 5.1 |
| b0f59f44, with its profile, and without the scrub's pause | 100 | 69 | 1.45 | 0 |

**The target of 1.4 is missed**, and the ratio omits the applications' 20 µs. Each row had other machines, and the last two retained every message.
The wrong guess was that the complete profile would bring most of the mixed clusters' 30%. The incomplete build already had link-time optimization and static linking, and the rest does not show on the tenth.
The last run measured no loss, so it does not show that the rule for loss signals works on machines.

A node with the fleet's directory had 16.6 MiB, against 12.5 before the allocator changed. Chunks of 256 directory entries just exceeded its size classes. With 252 it has 15.5; 15.5 MiB against 16.2; 16.5, in alternating runs of 24 nodes.

## What did not work

| Tried | Result |
|---|---|
| `MIMALLOC_ALLOW_THP=1` for the nodes of a benchmark | No effect. The allocator turns huge pages off with `prctl`, and the nodes inherit that from the driver, which needs the variable too |
| The same with the driver; with the value 2 | 5.0% and 8.6% less CPU time in a mixed cluster, for 8.5 and 11 MiB more per node. A node would exceed its 20 MiB, so it stays off |
| Prefetching the neighbor, the membership and the connection | Not built. Their first loads have 3% of a node's samples, which is 0.5% of a machine |
| A shorter interval between a primary's batches | Not built. It would take at most 10 ms off a p99 of 225, for more syncs |

## What stands in the way

A node without a shard wakes about 40 times a second, and 33 of those are deliveries, which the floor has too. In the profile-guided build, a wake-up takes 43 µs:

| Part | Share of its samples, % |
|---|--:|
| The kernel. The context switch and the wake-ups of other processes are 21 of these | 51 |
| The first instructions after `epoll_wait`, which miss the TLB and the caches | 9 |
| All other user code, in which no instruction has over 1.1 | 40 |

Fewer wake-ups need several peers in one process, or a delay of the deliveries.

A tenth with a padded directory has one artifact: the index opposite each live peer lies in the padding, so all 15,000 ping the same node, 1,800 times a second.
