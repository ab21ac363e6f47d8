# Bug 523: The `storage_full` alert stayed after a purge

**Found by.** A model that tested the operator's tools.

**How it showed.** A group reached its share and was purged. When other data later took three quarters of the quota, the node reported itself full
although every send was accepted.

**Cause.** Nothing cleared `has_refused_share`.

**Fix.** It ends as soon as the node's space is no longer scarce.

**Cost.** None.

**Test.** `storage_is_full_only_until_the_refused_backlog_is_gone` in crates/shard.
