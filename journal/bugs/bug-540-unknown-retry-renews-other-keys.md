# Bug 540: One unknown retry kept all of its group's old idempotency keys for ever

**Found by.** A model that followed up a lead about the fix of [bug 534](bug-534-unknown-retry-saved-twice.md), which caused it. It was reproduced in simulated time only.

**How it showed.** A sender kept repeating one send from before the upgrade. Two periods later the group's other nine keys still counted toward its share of the disk, and were still in force.

**Cause.** A group stores only the ages of ranges of keys, so that fix renewed every range from before the upgrade.

**Fix.** The retry rewrites its own key's row, which then ages like a new key. A flag in the row keeps its origin unknown.

**Cost.** One more kind of entry, and one row per such retry.

**Test.** `retry_that_keeps_ending_as_unknown_renews_no_other_key` in crates/shard/tests/host/upgrades.rs.
