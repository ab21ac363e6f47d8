# Bugs 347 and 348: The keys of compact groups made histories shrink too much or too little

**Found by.** A model that attacked the fix of [bug 325](bug-325-small-host-erases-histories.md), which caused both.

**How it showed.** 347: one key of 255 bytes among 150,000 short ones erased up to three quarters of other groups' histories. 348: a history of removals filled the quota and did not give way, so sends were refused.

**Cause.** The live size took the first key's length for all keys, missed the second copy of a removal's key, and counted the name of an empty group twice. Besides, a checkpoint writes each changed record again,
and both copies counted as used. With a state of almost half the quota, that filled a disk whose live data was at two thirds.

**Fix.** A compact group counts the length of its keys exactly, also in the size by which the excess is divided among the histories. A name counts once, because the keys of rows are counted since bug 340.
The used space counts a record once while a checkpoint replaces it. Compactions still follow the size of the files.

**Rejected.** Counting those records twice in the live size, which would shrink such a history until 40% of the disk is in use.

**Cost.** Until the next compaction, the files can exceed the quota by the size of the state. The capacity of a file system already leaves room for that. A burst can still be refused briefly (bug 517):
2.6% of 185,000 sends at full speed into a quota of 32 MiB (measured once).

**Test.** `neither_one_long_compact_key_nor_empty_groups_displace_more_history_than_they_take` and `history_of_removals_gives_way_before_a_refusal_and_by_no_more_than_is_needed` in crates/shard/tests/host/quotas.rs.
