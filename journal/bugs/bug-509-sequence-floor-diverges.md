# Bug 509: Recreated names reused sequences after a split

**Found by.** A model that tested old disks and rollbacks.

**How it showed.** A replica was down during a deletion and a split, and led later. After the other disks were replaced, 6 of 64 recreated names
started at 1 again.

**Cause.** A replica that replays entries from before a split skips the other half's names, so its floor is lower. A deleted name got a row only above
the replica's own floor, and a copy combines one replica's floor with another's rows.

**Fix.** Every deleted name with a sequence gets a row. The floors may still differ, but each covers the names of its own half whose rows have
expired.

**Cost.** A row for each deleted group that had no message but started above 1.

**Test.** `row_of_a_deleted_name_does_not_depend_on_the_sequence_floor_of_the_replica` in crates/shard.
