# Bug 520: `sort=backlog` counted acknowledged history

**Found by.** A model that used the dashboard.

**How it showed.** Ten groups with an acknowledged history filled the table of the largest backlogs, and hid the only group with one.

**Cause.** The sort key was `retained_bytes`.

**Fix.** The key leaves out `history_bytes`, which the list shows. A compact group's values and idempotency keys count, because they do not give way
either.

**Cost.** A list scans the recipients of each group that has a history.

**Test.** `list_by_backlog_ignores_acknowledged_history` in crates/shard.
