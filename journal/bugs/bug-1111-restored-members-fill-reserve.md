# 1111: Purges or deletions of groups with archived members on full disks stopped the shard

**Found by.** A tester, which was a model.

**How it showed.** After a few hundred of 1,800 purges of groups with 1,000 archived members each, the shard was unavailable, also after a restart.

**Cause.** Both calls first restored every archived member, whatever the space. The records outgrew the room for a checkpoint, and the log took the reserve.

**Fix.** A purge without room leaves the members in the archive, and takes effect on each at its restore. Other calls that need a whole group get `storage_full`. Returning peers and single leaves share a bounded overdraft. [The design](../space-for-records.md) has the alternatives, and what is left.

**Cost.** The deferred purge needs protocol version 6. On a full disk, a group with archived members cannot be listed, and one with more than fit into the overdraft cannot be deleted. Beyond the overdraft, a returning peer waits for space.

**Test.** The last three tests in crates/shard/tests/host/full_disks.rs. A shard that 0.5.0 has stopped does not always recover with the upgrade alone, which tests/upgrades/test_stopped_by_full_disks.py shows.
