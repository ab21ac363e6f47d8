# 1120: On a full disk, a decommission never ran, and blocked all later ones

**Found by.** A tester, which was a model.

**How it showed.** After the decommission of a long-absent member of 8,000 groups, another decommissioned peer stayed a member, and kept its leased key.

**Cause.** The fix of [1111](bug-1111-restored-members-fill-reserve.md) limits the restored recipients, but a peer was removed only once all of its own were in memory, and only after all earlier peers.

**Fix.** Each scan removes what is in memory of every pending peer, which makes room for the next restores. Only the version that the shard reports waits until a peer has no archived recipient. The repetition of undone removals does the same.

**Cost.** Such a decommission takes one scan per overdraft. If returned peers have taken the whole overdraft, its archived memberships wait for space.

**Test.** `decommission_on_a_full_disk_removes_more_archived_memberships_than_fit_into_the_overdraft` in crates/shard/tests/host/full_disks.rs.
