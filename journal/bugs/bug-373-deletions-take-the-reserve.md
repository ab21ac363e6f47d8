# Bug 373: Deleting large groups on full disks stopped all shards

**Found by.** A model that attacked the fixes of full disks.

**How it showed.** The backlogs of 600 groups with 1,000 offline members had filled the disks. After their deletion and some purges, no disk had a free byte, and no shard committed until the disks were enlarged.

**Cause.** A former member's row, and the entry that restores it, are several times as large as its part of the group's record. Neither checked the space, so they took the reserve of the log and the compactions.

**Fix.** Both only save memory, so they need 256 MiB of free space, or an eighth of a smaller disk. Below that, former members stay in their record until a later review, and a purge leaves the archived ones in their rows.
A name with over 400,000 former members is archived anyway; its share of the disk limits those. The finder's script passes, also with 40 groups of 40,000 members.

**Cost.** On an almost full disk, a deletion frees no memory until space returns.

**Not tried.** A deletion or a purge must still restore the members that have been absent for longer than the retention period, whatever the space.

**Test.** `deletions_and_purges_on_a_full_disk_neither_archive_nor_restore_former_members` in crates/shard/tests/host/quotas.rs.
