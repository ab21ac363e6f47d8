# 1124: The write-ahead log stopped with up to 255 KiB free

**Found by.** A model that looked for the cause of an intermittent failure of `test_cluster_recovers_on_same_disks_once_its_member_acknowledges`.

**How it showed.** After the upgrade of disks that 0.2.0 had filled, a backup stored no ack although its start had freed 196 KiB. Only the next restart made that space usable.

**Cause.** A log file grew only in steps of 256 KiB. A step that did not fit took every free block, and was repeated without end.

**Fix.** If a step does not fit, the file grows by the blocks that the frame needs.

**Cost.** On such a disk, each frame that needs a new block costs a failed write and a second sync.

**Test.** `log_grows_into_the_last_free_blocks` in crates/storage/src/file/tests/faults.rs.
