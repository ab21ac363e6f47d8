# 1101: A checkpoint beside a busy large group took gigabytes of memory

**Found by.** A tester, which was a model.

**How it showed.** With 300 sends/s to a group of 200,000 keys, and deletions of small groups, a replica of 20 MiB took up to 3 GiB. Sends got `storage_full` on a nearly empty disk.

**Cause.** Each step of the staging took the busy record again. That used up the step's budget, so it staged one other record, and a checkpoint had thousands of steps. Every copy stayed in memory, and counted as used space.

**Fix.** A record of 128 KiB or more is staged once, and a second time only in the last step. One of 1 KiB or more gets two early copies. The rows of a deferred record are still staged in each step.

**Cost.** The last step encodes all deferred records at once. A large group is still one record, so each checkpoint encodes it whole, up to twice.

**Test.** `checkpoint_beside_a_busy_large_group_takes_little_space` in crates/shard/tests/host/storage.rs.
