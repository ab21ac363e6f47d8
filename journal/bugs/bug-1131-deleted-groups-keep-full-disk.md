# 1131: Deleting the groups of archived members does not free a full disk (open)

- **Found by** a tester (a model), with real nodes. Release 0.5.0 does not have it.
- **How it showed:** 74 groups of 10,000 archived members filled a quota of 16 MiB. Every deletion succeeded, but no member was dropped in 100 retention periods. On disks of 64 and 96 MiB, sends stayed refused in 2 of 3 runs, against 0 of 2 before the [fix of 1427](bug-1427-given-up-backlog-ends-memberships.md), which also lowers what fits from 2.0 to 1.3 million members.
- **Cause,** by reading: A deferred deletion restores its members only if all of them fit into the free space.
- **Not attempted,** for lack of time. Restoring them in parts would hold the overdraft, which returning peers need, until their memberships are dropped.
- **Test:** An expected failure in tests/large_groups/test_deleted_groups_on_full_disks.py.
