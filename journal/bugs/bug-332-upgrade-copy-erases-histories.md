# 332: the copy before an upgrade erased the histories

**Found by** a model that tested the operator's procedures. It copied the data directories of 11f5469 onto their own disks, which were 45% full, and upgraded.

**Cause.** Without a `budget` file, the budget was what other programs leave, unless the disk was completely full.

**Fix** (`crates/storage/src/file/capacity.rs`). An unknown budget starts as the whole disk, and other programs lower it only until two thirds are in use.

**Cost.** If a history already almost fills what other programs leave at the upgrade, sends are refused when the rest is used up, and the history stays.

**Test.** `other_program_that_a_start_without_a_budget_finds_is_no_lasting_shortage` in `crates/storage/src/file/tests/faults.rs`.
