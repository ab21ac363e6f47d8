# 1121: Compact groups that had filled the disk could not be deleted

**Found by.** A tester, which was a model.

**How it showed.** Each had one long-absent member. Every deletion got `storage_full`, and a purge frees no value.

**Cause.** The fix of [1111](bug-1111-restored-members-fill-reserve.md) made a deletion need free space for its archived members, however few they were.

**Fix.** A deletion may use the overdraft, like a leave.

**Cost.** A group with more archived members than fit into the overdraft still needs free space.

**Test.** `group_with_few_archived_members_is_deleted_on_a_full_disk` in crates/shard/tests/host/full_disks.rs.
