# 1131: Deleting the groups of archived members did not free a full disk

**Found by** a tester, a model, on real nodes. Release 0.5.0 does not have it.

**How it showed.** 74 groups of 10,000 archived members filled a quota of 16 MiB. Every deletion succeeded, but no member was dropped in 100 retention periods. On disks of 64 and 96 MiB, sends stayed refused in 2 of 3 runs, against 0 of 2 before the [fix of 1427](bug-1427-given-up-backlog-ends-memberships.md), which also lowers what fits from 2.0 to 1.3 million members.

**Cause.** Only a recipient in memory can be dropped, and a deferred deletion restored its members only if all of them fitted into the free space.

**Fix.** Once the deletion is seven periods old and the group retains no message, its members are outdated as soon as they are restored. They then fill up the batches of other restores, one group at a time, and the step that logs a batch also logs the expiry of its absent peers. So they hold no overdraft, and their notices are folded at once if space is scarce.

| Option | Result |
|---|---|
| Restore in parts right after the deletion | Not built. Each part would hold the overdraft, which returning peers need, for seven periods |
| Leave the drop to the group's next review | Not built. That takes up to a minute per part, and a review waits for a returning peer, which may wait for the overdraft |
| An entry that drops the locators without reading the pages | Not built. It changes the format, and a notice needs the peer's ID |

**Cost.** None outside such deletions. On three full disks of 64 MiB, 1.27 million memberships of 10,000 peers were dropped within 21 s, and so were 1.13 million of distinct peers. Calls took up to 0.12 s meanwhile (measured, one run each). Until the last member is dropped, creations and sends to other groups get `storage_full` now and then, also on a disk that had a little room before: 2 to 8 of 13 in about 7 s, in three runs with a quota of 16 MiB, and none afterwards. By reading, each checkpoint rewrites all buckets of locators, whose old records stay until a compaction. The expected failure demanded a creation once half of the members were dropped, which failed in 3 of 6 runs, so the test now demands that all are dropped, and a creation after that.

**Limit,** by reading. The batches wait while returning peers have taken the whole overdraft. A member with several unconfirmed memberships can stay in memory for seven more periods, and takes its part of the overdraft.

**Tests.** `outdated_deletion_drops_its_archived_members_on_a_full_disk` in crates/shard/tests/host/full_disks.rs, and tests/large_groups/test_deleted_groups_on_full_disks.py.
