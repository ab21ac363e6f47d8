# 1126: The removal of leased keys fills a disk to its last byte (open)

- **Found by** a tester (a model), with real nodes. Release 0.5.0 has it too.
- **How it showed:** Compact groups filled a disk with leased keys until `storage_full`, and their owner left. The shard then answered `unavailable`, also after a restart, in 4 of 5 runs with 128 MiB, 1 of 2 with 256 and 0 of 2 with 400.
- **Cause,** by reading: `try_remove_leased_keys` does not check the space. Each removal stores its key in the log, in a row and in the state, before the replaced row is freed.
- **Not attempted,** for lack of time.
- **Test:** An expected failure in tests/large_groups/test_leased_keys_on_full_disks.py.
