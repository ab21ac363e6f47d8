# 1428: Sequences recurred after restores that look like a restart (partly open)

**Found by** a tester, a model, on real nodes.

**How it showed.** A volume served on another host, and returned to the first one as it had left. Its marker there still matched, so the shard did not skip. A recent copy of the disks of 0.3.0 did the same.

**Cause.** The [proof](../sequence-skips.md) compared only bytes and modification times, which a restore reproduces.

**Fix.** The marker also has the inode and the change time of `chain.id`, which no copy keeps, and the kernel's sequence number of the block device, which changes when it is attached again.
The data of a release without markers counts only with a file whose change time is its modification time.

**Test.** `test_sequences_do_not_recur_when_rolled_back_volume_returns_to_its_first_host` in tests/durability/test_undone_histories.py, and `test_recent_copy_of_release_without_markers_repeats_no_sequence` in tests/exactly_once/test_sequence_skips.py. No test attaches a block device.

**Cost.** About 40 bytes per write of the marker. A `chown -R` of most replicas' data directories at once makes sequences skip.

**Open.** The remaining cases leave nothing that differs from a restart.

| Case | Option | Why not |
|---|---|---|
| A copy of 0.3.0 without its file times | Trust no data without a marker | Every upgrade from those releases would skip |
| A snapshot of NFS or ZFS, on a volume that has moved and returned | The ID of the mount | Each start in a container or under systemd has a new one, and would skip |
| A copy from before the first start | A proof that `init` writes | `init` often runs in another container. Such a start is a new cluster with a new ID, like a second `init` |
| A machine that is reverted with its memory | | It is outside the fault model |
