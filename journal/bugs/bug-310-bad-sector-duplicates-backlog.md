# One bad sector made a replica store the backlog twice

**Found by** a model that tested the storage. For a damaged index of a 3.3 MiB segment, a node copied 100 MiB, became full, and never finished.

**Cause.** The hole covered rows of other segments (`bug-306-disjoint-damage.md`). They were stored again, and both copies were live.

**Fix.** The index is rebuilt locally, so this case copies nothing. Rows for the hole of a lost block are compared with the storage's own, and only the missing ones are stored (`Storage::supply_rows`).

**Cost.** A repair reads its region locally. A wide hole, such as that of a deleted segment, still transfers more than was lost.

**Test.** `hole_that_covers_rows_of_other_blocks_stores_none_of_them_again` in `crates/storage/tests/segments/damage.rs`.
