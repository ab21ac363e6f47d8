# 1121: Compact groups that had filled the disk could not be deleted

**Found by.** A tester, which was a model.

**How it showed.** Each had one long-absent member. Every deletion got `storage_full`, and a purge frees no value.

**Cause.** The fix of [1111](bug-1111-restored-members-fill-reserve.md) made a deletion need free space for its archived members, however few they were.

**Fix.** A first fix let a deletion use the overdraft, like a leave, which left groups with many archived members undeletable. Now a deletion without space, or with over 1,024 archived members, leaves them in the archive. The group records its last sequence and the deletion's index, and each membership ends there when it is restored: at its peer's return, or at a review once there is space. Until then the hold retains the values that those members are owed.

**Cost.** It needs protocol version 6. The name can be created again only once all members are restored, which needs space.

**Test.** The last three tests in crates/shard/tests/host/full_disks.rs. The simulator lowers the 1,024 to one.
