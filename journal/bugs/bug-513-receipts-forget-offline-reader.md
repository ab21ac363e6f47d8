# Bug 513: Receipts forgot a reader that was removed while offline

**Found by.** A model that tested the features of groups, and a model that checked recorded histories.

**How it showed.** A member acknowledged a message, stopped, and was removed. Three seconds later `owed_count` and `acknowledged_count` were 0.

**Cause.** A query restores the archived former members only up to `last_archived_sequence`, which was raised only for a peer with unacknowledged
messages.

**Fix.** Every archived membership that had a message raises it.

**Cost.** More queries for receipts restore the group's archived former members. The first fix missed those that 11f5469 had archived. So while
rows from before the upgrade can exist, about seven periods, each query for receipts of an older group scans the archive and restores its former members.

**Test.** `receipts_count_a_reader_that_is_removed_while_it_is_offline` and
`receipts_restore_a_reader_that_was_archived_before_the_upgrade` in crates/shard. The upgrade was also run on real processes before and after.
