# 326: intermittent read errors erased histories

**Found by** a model that tested the storage under disk faults. A quarter of the reads failed for 15 s on two of three hosts, at half their quota. All 8,000 history messages vanished.

**Cause.** Both hosts grew from 31 to 60 MiB. Each failed read made a hole, whose rows were stored again, and no rewrite that could have removed the first copy got through a segment without another error.
The probe of 322 noticed only a device that fails every read. The duplicates then counted as data to which history gives way.

**Fix.** Duplicates are no live data (`bug-325-small-host-erases-histories.md`). A device also counts as failing if a failed read succeeds when it is repeated, and stays so until 6 s after the last such sign.
Meanwhile the rows of its lost blocks are read from other replicas but not stored. Holes of a new copy are now filled regardless. The same run stays at 31 MiB.

**Cost.** A bad sector is read once more. On a device that also has intermittent errors, its repair waits for their end.

**Tests.** `device_counts_as_failing_after_an_intermittent_error_but_not_for_a_bad_sector` in `crates/storage/src/engine/losses.rs`, `dead_and_duplicate_rows_make_nothing_droppable` in `crates/replication/src/live_size.rs`,
and `tests/durability/test_last_copies.py`.
