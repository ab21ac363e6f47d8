# The CPU time of a node without a shard

## Problem

On the slice at full load, a delivery cost 111 µs in the nodes and 29 µs in the applications. The floor, a C program with the same traffic and no
protocol, needs 77 µs for both. Nodes without a shard took 92 µs per delivery, 54% of it in the kernel, which is about what the floor's peers take in all.
With 75 processes on a core, each wakes with cold caches. The samples of a profile fall on first loads, at 0.3 to 0.7 µs each.

## Method

[Earlier comparisons](data-thread.md) on single machines had an error of 2%, which hid most effects. Here each of the slice's 3,000 nodes drew its
executable and a set of switches at random, in **one** run at 9,000 or 10,000 sends/s. The logarithm of each data thread's CPU time over 15 s was regressed on those, its machine, and its
counts of deliveries, calls, datagrams and key agreements. The standard error is 0.1 to 0.3%. Every delivery was checked.

The runs had about 2 key agreements per send, so the two changes to those gain less in a cluster that has run for longer. Three executables on one machine
make each one's code colder, which overstates the gains of the builds somewhat.

## Each change's own gain (measured)

| Change | CPU, % | Kept |
|---|--:|---|
| No flush after an in-order delivery | −4.2 | **Yes** |
| Static linking with profile-guided optimization, against fat link-time optimization | −11.6 | **Yes**: `deploy/build-with-pgo` |
| X25519 through aws-lc's plain function. The safe one first fails to parse the key as DER, and allocates | −1.9 | **Yes** |
| HMAC from ring instead of aws-lc | −0.9 | **Yes** |
| Prefetching the peer, the supervisor and the receive buffer after the wait | −1.5 | **Yes** |
| Prefetching the stack | +0.1 | No |
| Static linking alone | −1.4 | |
| The same, with the hot functions listed in a linker script | −4.7 | No: the profile includes it, and a list goes stale |
| The same, with the code in huge pages (`MADV_COLLAPSE`) instead | −5.4; −6.0 | No: it failed on Linux 6.18, and gains only 0.1% in the profile-guided build (with two thirds of the hot code covered) |
| The hot crates contiguous, by patterns in a linker script | −1.0 | No |
| One malloc arena | −0.7 | No: a primary would share its lock with the storage threads |
| One arena in huge pages; also the stacks in it | −1.7; −0.2 more | No: about 1.5 MiB more private memory, and `malloc_trim` splits them |
| No AVX-512 in the C library; no restartable sequences | −0.6; −0.3 | No: both need `GLIBC_TUNABLES` |
| A neighbor's address in its record | −0.2 | No |
| Prefetching the neighbors of a fan-out; those of the reports | −0.2; −0.1 | No |
| No periodic check of the API connections | −0.2 | No |
| Checking an idle disk's free space every 16 s instead of 2 | −0.9 | No: a full disk would be reported later |

A node was also single-stepped, to count what one delivery touches in user mode. It has three system calls either way.

| | Instructions | Code: cache lines, pages | Data: cache lines, pages |
|---|--:|---|---|
| With a flush | 5,959 | 567, 66 | 231, 29 |
| Without | 4,967 | 396, 40 | 173, 27 |

`Peer::handle_datagram` returns whether a flush must follow. Debug builds, and so the simulator's tests, assert that the timeout is otherwise unchanged.

## Designs that failed

**io_uring for the writes and the wait.** An application preempts the node that writes to it, so a send has 20 context switches for 11 wake-ups.
One system call that writes and then sleeps avoids that. The guess was that this would save 10 µs. These variants of the floor's peers shared one run on the slice:

| Variant | Context switches, % | CPU, % |
|---|--:|--:|
| A ring for the polls, the datagrams and the write | −24 | −3.6 |
| A ring for the write and for `epoll_wait` | −12 | +12 |
| The same, with the datagrams | −12 | +21 |
| `poll` instead of epoll | +3 | +8 |

The best saves under 2 µs, presumably because the ring is cold memory too. That does not pay for a second driver beside epoll.

**A faster curve library.** X25519 takes 30 µs in aws-lc. curve25519-dalek 5.1 took 33 to 39 µs through Edwards points with its AVX-512 backend requested, and 52 to 89 µs with its ladder.

## Directory changes at fleet scale

The slice hides one cost: in the fleet, each node applies about 140 changes every 2 s, to cold records of an 11 MB directory. A first pass now reads those
records in short loops, so that the misses overlap. In a microbenchmark with evicted caches, decoding and applying a batch took 349 and 334 µs without it, and 271 and 264 µs with it.
That is 1 µs per delivery (extrapolated).

## Whole runs

The profile-guided build of 22208e8, which has other changes too, such as 20 shards instead of 8. One run each.

| Case | Result |
|---|---|
| The slice at full load with churn, for 60 s | 109 µs in the nodes and 29 in the applications, against the floor's 81: 1.70 times. p99 246 ms against 49; 99.999% acknowledged |
| 40 nodes at 5,000 sends/s, on each of twenty 2-core machines | A median of 25 µs per delivery in the nodes, against 28 before these changes |
| Private memory of a node without a shard, with a directory of 150,000 and 23 neighbors | 12.3 to 12.6 MiB |

The total fell by much less than the sum of the gains. The 100 replicas took 28 of the 109 µs, and a machine that is less saturated batches less.
**1.3 times the floor is not reached.** About 59% of what a node without a shard still needs is in the kernel, and another 9% is X25519 itself.
