# 1009: The start of a cluster with many shards is quadratic (open, reduced)

- **Found by** a tester (a model), with real nodes. Five empty nodes with 32,768 shards were not available after 150 s, and their controllers lost the majority at least nine times.
- **Causes, from profiles:**
  1. Each message that starts a role counted the host's copies, and passed every replica that had none yet. That took 76% of the event loop's time with 8,192 shards. The count now follows only a change of that number.
  2. Each flush summed the sizes of all copies. It now measures only the touched ones, and a debug assertion compares the result with all copies.
  3. Each installed snapshot adds a mask, which was compared with all other masks, with each staged row, and with each row that was read. That took a third of all samples with 16,384 shards. Masks are now merged by a sort, and filtered by range first.
- **Wrong guess:** The find also blamed the list of holes. It did not show in these profiles.

Measured once each, with five nodes on a machine with three to six runnable threads per core:

| Shards | Before | After |
|---|---|---|
| 8,192, side by side | First available after 39 s, and settled with 141 s of CPU time | 11 s, and 35 s of CPU time |
| 16,384 | 13,400 unavailable after 52 s, with up to 1.8 GiB per node | Available after 21 s, and settled with 84 s of CPU time |
| 32,768 | Not run again | 17,344 unavailable after 103 s, and falling under one leader, with up to 0.8 GiB per node |

**What remains.** With 32,768 shards, a fifth of the samples still iterate over the replicas. By reading, each step of a checkpoint's staging visits all copies for about 64 records, and each progress of the disk flushes all waiting replicas.
`MemberScan::run_step` also visits all backups in each flush of a large cluster. Nothing limits the snapshots that a node sends at once, so its receivers shed datagrams.

**Tests.** `test_empty_cluster_with_many_shards_becomes_available` in tests/availability/test_many_shards.py is still expected to fail. crates/storage/src/region.rs tests the merging of 260,000 masks.
