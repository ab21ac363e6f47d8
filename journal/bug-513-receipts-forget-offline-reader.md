# Bug 513: Receipts forgot a reader that was removed while offline

**Found by.** A model that tested the features of groups, and a model that checked recorded histories.

**How it showed.** A member acknowledged a message, stopped, and was removed. Three seconds later `owed_count` and `acknowledged_count` were 0.

**Cause.** A query restores the archived former members only up to `last_archived_sequence`, which was raised only for a peer with unacknowledged
messages.

**Fix.** Every archived membership that had a message raises it.

**Cost.** More queries for receipts restore the group's archived former members. Those that were archived before the upgrade are counted only once
another one has been.

**Test.** `receipts_count_a_reader_that_is_removed_while_it_is_offline` in crates/shard.
