# Bug 107: A restored cluster reused epochs, so a returning disk delivered undone payloads

**Found by.** A model that tested old, copied and foreign disks.

**How it showed.** Restored nodes saved messages before `cluster recover`. A node of the undone history returned, and delivered its own payloads under their sequences.

**Cause.** The first start after the backup and the first after the restore used the same epoch, and equal epochs were taken for equal entries.

**Fix.** Each start of the controllers begins a new era, whose random ID is part of every epoch: see [101](bug-101-founder-image-erases-shard.md).

**Cost.** That of 101. Two histories that both ran before epochs had eras still cannot be told apart.

**Test.** `two_starts_from_one_record_share_no_epoch` in crates/directory; tests/durability/test_returning_disks.py.
