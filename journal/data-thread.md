# One event loop for the peer and its connections

## Problem

A delivery crossed two tokio tasks, three queues and a WebSocket library. With 75 processes on a core, each wakes cold, so
the cost follows the amount of code and memory that it passes ([wake-up-path.md](wake-up-path.md)). The queues also lost
events: a `left` counted as delivered when it entered one, and a subscription's end discarded it.

## Design

One loop owns the peer, the UDP socket and the sockets of the WebSockets, which the HTTP server hands over after the handshake.
The member encodes an event straight into its connection's buffer. A delivery is `epoll_wait`, `recvmmsg` and `send`.

| Question | Choice | Rejected on paper |
|---|---|---|
| Embedded nodes | The same loop as a task, whose runtime watches its epoll descriptor | A thread each: a benchmark embeds 4,000, and each event would need a second wake-up |
| WebSocket framing | tungstenite's header codec over our two buffers | Its `WebSocket`, which zeroes its read buffer for each read and takes each message as an allocation |
| Poller | rustix's epoll, so the node needs Linux | mio. `sendmmsg`, the timerfd and `TCP_INFO` would still need fallbacks that nothing tests |
| Shared subscriptions | In the dispatcher; the member only pauses or rewinds one group | In the member, where every delivery would look up a holder |

## Method

Everything is measured on twenty 2-core virtual machines with thin link-time optimization, and every delivery was checked.
Whole runs differ by tens of percent. So the variants were mixed in **one** cluster of 150 nodes at 500 sends/s, and compared by the
median CPU time per wake-up of their data threads, which was 70 to 80 µs. That median is a node without a shard.

The first such comparison was wrong by 10%: two variants and the driver shared one executable, whose code was therefore warm.
Give each variant its own file and as many nodes, and where the executables differ, give the driver a third.

## Each change's own gain

The median over 40 runs, and its quartiles.

| Change | CPU per wake-up, % | Kept |
|---|---|---|
| Readiness, directory and storages are read only after a role that can change them has run. `recvmmsg` reuses its headers and gets one control message. The clock skips the C library. An idle disk is checked every 2 s instead of 0.2. No allocation per transmit. Measured only together | −9.1 (−10.4 to −7.8) | **Yes** |
| Static linking | −4.5 (−7.7 to −2.8) | As a build option only: static glibc cannot rely on name service modules |
| The hot functions contiguous, by a linker script from a profile | −3.1 (−4.6 to −0.3) | No: a generated list of 540 symbols, which goes stale |
| Prefetching the peer's, the loop's and the stack's lines after the wait | −1.1 (−2.8 to 0.9) | No |
| One malloc arena | −0.2 (−1.8 to 1.3) | No |
| A larger thread cache in malloc | 0.6 (−1.8 to 1.8) | No. A dense cluster gained nothing either |
| One arena with a huge page requested; whether it got one was not checked | 0.9 (−1.2 to 2.6) | No |
| A timeout for `epoll_wait` instead of the timerfd (20 runs) | 1.6 (0.0 to 2.4) | No |

Skipping emptied trees, and decoding in the client's read buffer, were kept without a measurement of their own.

The wrong guess was that misses on data dominate, so that prefetching or a huge page would overlap them. Only what shortened or
packed the code gained anything.

## Whole runs

```sh
listcast bench --nodes 150 --groups 3000 --shards 2 --phase duration=15s,rate=500,max-group-rate=10 --phase duration=10s,rate=500,max-group-rate=10
```

The second phase, once on each machine in rotating order, applications included. The floor is a C program with the same traffic and no protocol.

| Build | µs per delivery | Ratio to the floor (range) | p50, p99 in ms |
|---|--:|---|---|
| Floor | 121 | | 1.8, 14 |
| bfec22c, with fat link-time optimization | 211 | 1.78 (1.56 to 2.11) | 10.2, 36 |
| 2e34d1a | 199 | 1.66 (1.53 to 1.99) | 6.4, 34 |

That is only 7%, for all changes between the two commits. On one machine the replicas take about half of the time, with nearly four syncs per send.

## What is left

With 3,000 nodes on twenty machines at full load, the nodes' time on two profiled machines divides as follows. The applications add a quarter.

| Part | Share, % |
|---|--:|
| Ordinary members: kernel | 37 |
| The same: key agreements, still 2.2 per send | 7 |
| The same: all other user code, with no function above 2.5 | 28 |
| The five busiest processes, which hold replicas or are controllers | 28 |
