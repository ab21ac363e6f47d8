# 1126: The removal of leased keys filled a disk to its last byte

- **Found by** a tester (a model), with real nodes. Release 0.5.0 has it too.
- **How it showed:** Compact groups filled a disk with leased keys until `storage_full`, and their owner left. The shard then answered `unavailable`, also after a restart, in 4 of 5 runs with 128 MiB, 1 of 2 with 256 and 0 of 2 with 400.
- **Cause:** Four writes had no space. The leave copied every key into the group's record, and each removal stored its key in the log, in a row, and a second time in a part.
- **Fix:** The records no longer grow: an ended membership is stored as one sequence, and a part has a removal's key once. Each lease reserves the log entry and the row of its removal on every replica. If the disk lacks that space anyway, the removals take a bounded overdraft and then wait. [The design](../space-for-records.md#removals-of-keys) has the options.
- **Also fixed:** A call's removal of a key was refused at the limit, although it can free space. It now shares the overdraft.
- **Cost:** A leased key counts 160 bytes and twice its length more toward the disk. The record and the parts change within protocol version 6.
- **Tests:** The last three in crates/shard/tests/host/key_leases.rs, and tests/large_groups/test_leased_keys_on_full_disks.py, with a leave and a lease's expiry, and one and three replicas.
