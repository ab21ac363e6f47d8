# Bug 367: A restart let one backlog outgrow two smaller disks

**Found by.** A model that attacked the fix of [bug 356](bug-356-absent-host-keeps-history.md), which caused it.

**How it showed.** With two small disks among five, one of them was stopped for 15 s. A backlog that had reached its share grew past both, and after the return every group was refused.

**Cause.** The absent replica counted as empty for admitting data, although it was as small as the one that it replaced.

**Fix** (`estimate_absent_spaces` in `crates/replication/src/primary/space.rs`). It counts with its last reported space, plus the growth since. It replaces only a fuller follower, and then limits the shard itself.

**Cost.** Bug 356 returns where the absent disk is no larger than the full one, or has never reported to the primary's process. Sends are then refused until it returns, as in [bug 363](bug-363-full-disk-at-the-floor.md).

**Test.** `absence_of_one_of_two_small_disks_raises_no_share` in testing/sim/tests/scripted/disks.rs.
