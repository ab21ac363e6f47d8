# The event loop's timer and wake-ups

## Problem

A node may use 0.1% of a core when idle, and 150 nodes share two cores under load. A wake-up costs about 30 µs, so the
event loop must not cause any that the protocol did not ask for.

## Options

tokio's timer is a hierarchical wheel. A deadline more than 64 ms away sits in a coarse slot, and the thread wakes at
that slot's start only to move the entry to a finer one. Its resolution is 1 ms.

Measured: one task on a current-thread runtime waits 150 ms, 20 times; three runs, on a shared 32-core AMD EPYC virtual
machine. The CPU figures are high for both because each wake-up finds an idle core with cold caches.

| timer | voluntary context switches per expiry | CPU µs per expiry |
|---|---|---|
| `tokio::time::sleep` | 2.00, 1.95, 2.00 | 170, 170, 173 |
| **timerfd, edge-triggered, never read** | 1.00, 1.00, 1.00 | 85, 100, 95 |

The node uses a timerfd on Linux and tokio's timer elsewhere. Deadlines are rounded up to 250 µs, and the timer is set
only when the rounded deadline changes. A deadline that moves later also sets it: a system call is cheaper than a
wake-up with nothing to do.

## Decided by reasoning, not measured

- The socket is registered for reading only. tokio's `UdpSocket` also registers for writing, which reports an event
  each time a sent datagram frees buffer space. A send that finds the kernel buffer full is dropped and counted in
  `node_send_error_count`; the transport retransmits it.
- A `recvmmsg` that returns fewer messages than it has slots ends the batch, which saves the call that returns `EAGAIN`.
- The receive buffer (8 slots of 64 KiB, as receive offload needs) belongs to the thread, not to the node, so nodes that
  share a process share it.
