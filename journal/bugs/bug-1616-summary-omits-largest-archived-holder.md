# 1616: `show` and `backlog` omitted the largest archived holder

- **Found by** a tester (a model), with real nodes. They named 16 peers that were owed 5 messages each, and omitted an archived member that was owed 1,006. The fix of 1611 caused it, and no release has it.
- **Cause:** The [view of the archive](../old-shard.md#reads-of-the-archive) evicted a candidate and recorded the count that it was owed at its insertion. The bound for the omitted recipients was then too low, so the view was not read again.
- **Fix:** The view records the evicted candidate's present count.
- **A second regression** of that fix: `backlog` omitted dormant members that are owed messages of a history, because it read the view only for a group with a hold. It now does so for any group with archived members.
- **Tests:** `summary_names_an_archived_member_whose_backlog_has_grown_since_the_view_started` and `backlog_names_a_dormant_member_that_is_owed_messages_of_the_history` in crates/shard/tests/host/archive_views.rs.
- **Cost:** One more scan of the archived rows after such an eviction, and one for `backlog` of a group whose archived members are all dormant.
