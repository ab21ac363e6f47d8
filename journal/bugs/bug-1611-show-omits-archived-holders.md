# 1611: `show` omitted long-absent holders of a backlog

**Found by.** A tester, which was a model.

**How it showed.** A group retained five messages for a member that had been down for a retention period, and `backlog_holders` was empty.

**Cause.** Only `backlog` restored the archived recipients.

**Fix.** `show` restores them too, if some are owed a message and they are at most 4,096. If more former members than that are archived, it restores only the members.

**Cost.** Such a `show` reads the disk. Beyond 4,096, only `backlog` names those holders: restoring up to 200,000 would make each `show` of a large group take seconds, and an exact summary without a restore needs the index that [1107](bug-1107-former-members-stall-shard.md) lacks too.

**Test.** `summary_names_an_archived_holder` in crates/shard/tests/host/lag.rs. What stays open has `test_show_names_the_holders_among_many_archived_former_members` in tests/large_groups/test_former_members.py.
