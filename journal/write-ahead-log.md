# The write-ahead log and the row store

The way to sync still holds. The row store, the generations and the handling of damage were replaced by [the segment store](segment-store.md).

## Problem

Each send is synced on four or five nodes, and with 150 nodes on two cores there is little to batch. The CPU cost of one
sync is therefore a main cost of the system. The same nodes share 8 GiB of disk and have 20 MiB of memory each. A damaged
disk must look empty, never partly right, and a full one must lose nothing.

All figures are measured on two cores of a shared AMD EPYC virtual machine, with a virtual write-back disk without FUA
and ext4 without a journal.

## How to sync

300 B appends to a pre-written file, one thread per file, the options alternating, three runs each. CPU is the process's
user and system time per sync, which leaves out kernel worker threads.

| method | 1 file: CPU µs | 64 files: CPU µs | 64 files: p99 ms |
|---|---|---|---|
| `write` + `fdatasync` | 39, 41, 74 | 48, 48, 46 | 5.8, 8.1, 5.3 |
| `O_DSYNC` | 44, 42, 41 | 48, 46, 44 | 5.5, 5.6, 4.8 |
| **`O_DIRECT` + `fdatasync`, 4,096 B blocks** | 41, 34, 32 | **27, 27, 27** | 2.2, 2.2, 2.3 |
| `O_DIRECT` and `O_DSYNC`, 4,096 B blocks | 41, 38, 33 | 26, 26, 30 | 2.3, 2.2, 2.7 |
| the same, 512 B blocks | 39, 55, 36 | 26, 24, 20 | 2.6, 2.5, 2.2 |

Direct writes save over 40% of the CPU in the dense case, and almost nothing with one file, which is the case that a
quick test would have measured. The guess that `O_DSYNC` saves a sleep was wrong: without FUA the kernel waits for the
write and then for the flush, and every method shows 2.0 to 2.3 context switches. A separate `fdatasync` costs the same
and covers several writes at once. 512 B blocks may save a little CPU but raised the median latency by about 20%, and
not every device accepts them.

A sync costs four wake-ups: the log thread's start, its two waits, and the event loop. io_uring with a linked write and
sync could remove the first three from the process. See [inline-sync.md](inline-sync.md) for why that saves no CPU.

## Layout

- **One frame per sync, packed.** Padding each sync to a block would turn 8 MiB of single 300 B records into 110 MiB.
  The last partial block is written again instead.
- **Two alternating files instead of a pool of segments.** With a pool, a missing last segment looks like a shorter log
  unless a manifest is synced at each switch. With two files that always exist, a missing one is obvious, and recycling
  needs no rename and no directory sync. The price is twice the checkpoint interval on disk: 16.6 MiB measured, against
  about 10 MiB estimated for 1 MiB segments. Files grow by 256 KiB when needed, so a new node writes almost nothing.
- **Torn or damaged.** A frame is written only after the previous one is durable. So a valid frame after an invalid one
  proves damage. Checksums are salted per generation, which also rejects stale frames and frames inside payloads.
- **The log names the newest checkpoint.** redb may fall back to its previous commit when the newest is damaged. The
  older generation is usually still there, so replay would succeed, but rows that never went through the log (a copied
  shard) would be missing. One extra frame per checkpoint makes this detectable.

## A full disk under redb

After one failed write, redb refuses reads until it is reopened, and reopening writes. Blocking inside the write until
space returns could hold a lock that the event loop's reads need, and would hang a restart. So the file under redb
queues all operations in memory from the first `ENOSPC`, in order, and the checkpoint completes when the queue is
written. The same queue keeps a damaged file unchanged while it is verified.

The quota counts row bytes, not file sizes, because redb's file does not reliably shrink: a node would stay full after
its backlog was delivered.

## The result

`cargo run --release -p listcast-storage --features file --example measure_storage -- DIRECTORY`, three runs, from
`start_sync` to the caller's wake-up:

| workload | p50 µs | p99 ms | records/s | files | reopen ms |
|---|---|---|---|---|---|
| one 300 B record per sync | 207, 163, 204 | 0.4, 0.5, 0.4 | 4,500, 5,000, 4,600 | 6.5 MiB | 9 to 13 |
| the same, plus 10 rows per sync and a checkpoint per MiB | 178, 156, 200 | 2, 3, 3 | 4,100, 4,300, 3,400 | 137 MiB long, for 60 MiB of rows | 110 to 144 |
| 256 records per sync | 183, 200, 236 | 0.6, 1.0, 0.9 | 1.27, 1.10, 0.93 million | 16.6 MiB | 13 to 16 |

No log sync waits for a checkpoint's thread, and a test blocks one to show it. They still share the device and the
cores: p99 rises from 0.4 ms to 3 ms while checkpoints run back to back. Syncing the row store after every 256 KiB or
1 MiB, to keep each flush short, did not help: p99 was 2 to 4 ms and 4 to 8 ms against 3 to 4 ms, and throughput fell by
a quarter or more. Other load was heavy during that comparison, so it rules out only a large gain.

On a real 64 MiB tmpfs that another file filled, a one-node cluster refused sends with `storage_full`, restarted after
SIGKILL while the disk was full, and delivered all 3,000 earlier messages once space returned. Until then its shard was
`unavailable`, because a new epoch needs a write. Real power loss has not been tested.
