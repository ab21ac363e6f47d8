# 1611: `show` omitted the long-absent holders of a backlog

- **Found by** a tester (a model), with real nodes. With over 4,096 archived recipients, `backlog_holders` named none of them.
- **Cause:** A summary knew only the recipients in memory, and restored at most 4,096 for that.
- **Fix:** It takes the archived holders from the [view of the archive](../old-shard.md#reads-of-the-archive), and restores nobody.
- **Test:** `test_show_names_the_holders_among_many_archived_former_members` in tests/large_groups/test_former_members.py, and the tests of summaries in crates/shard/tests/host/archive_views.rs.
- **Cost:** The first `show` of such a group after a minute waits for a scan of its archived rows.
