# Bug 375: New admins on full disks stopped all shards

**Found by.** A model that attacked the fixes of full disks.

**How it showed.** While sends got `storage_full`, `replace_admins` with 4,000 admins succeeded for 340 groups. No disk then had a free byte, as in [bug 373](bug-373-deletions-take-the-reserve.md).

**Cause.** Only sends and new members checked the space.

**Fix.** Admins that raise a group's number of them, also at its creation, must fit into the free space. A replacement by as many is accepted, so a leader election goes on.
The remaining operations (leave, update, ack, delete and purge) add at most a few bytes per existing member or group.

**Cost.** On a full disk, `set_admin` for a further admin gets `storage_full`.

**Test.** `full_disk_refuses_further_admins_but_no_replacement` in crates/shard/tests/host/quotas.rs.
