# Syncing without the log thread

## Problem

The log thread took 14% of the CPU in the sparse fleet, and four context switches per sync. The method is in
[sparse-send-costs.md](sparse-send-costs.md).

## The system calls alone

24 processes on two cores, each syncing one 4 KiB block of a pre-written file with `O_DIRECT` at random times. CPU per sync is
from `perf`, without the cost of the wake-up that starts it. Two runs.

| Method | Switches | Process, µs | Kernel workers, µs | Sum |
|---|---|---|---|---|
| A thread, `pwrite` and `fdatasync` | 5.2 | 161; 160 | 52; 37 | 213; 197 |
| Inline, `O_DSYNC` | 2.9 | 119; 120 | 48; 41 | 167; 161 |
| Kernel AIO, `O_DSYNC` | 1.1 | 80; 62 | 127; 128 | 207; 190 |

AIO only moves the work to kernel threads. The benchmark counts the processes' CPU, so it would have reported a gain that the
machine does not have. io_uring uses the same completion path in the kernel, and was not tried.

A trace of the block layer shows three requests per sync: the data, the inode's block and the flush. On ext4 without a journal,
`fdatasync` also writes the changed modification time. The earlier measurement in [write-ahead-log.md](write-ahead-log.md) hid
this, because its tight loop synced many times per clock tick. Flushing through another, clean file would avoid the request, but
no file system promises that this makes the first file durable.

## In the node

Commit fb6a560 has the whole design. When its tasks are idle, the runtime's thread leaves the runtime and syncs. A standby thread
sleeps on a timerfd, and drives the runtime if the sync exceeds 10 ms, so a slow disk cannot block the event loop.

| Clusters | Variant | Node CPU per send, µs | Switches | p50, ms |
|---|---|---|---|---|
| Small, saturated | **Log thread** | 2,600; 2,893; 2,708 | 32; 26; 32 | 31; 43; 28 |
| | Inline | 2,630; 2,934; 2,710 | 28; 25; 28 | 32; 41; 27 |
| 12 nodes, 3 replicas, 97 sends/s | **Log thread** | 3,453; 2,746; 3,178 | 35; 35; 35 | 4.4; 3.8; 4.4 |
| | Inline | 3,436; 2,810; 3,402 | 30; 32; 33 | 4.2; 3.6; 4.5 |

The expected gain was 120 µs per sync, and there is none. The wrong guess was that context switches are the cost. The expensive
part is running the event loop with cold caches, and that happens before and after the sync either way. Two more timer calls,
and takeovers while the disk was busy, used up the rest. Consecutive runs had suggested a p50 15% lower, which simultaneous runs
did not confirm. The log thread stays. The effect on an idle machine's p99 is not measured.
