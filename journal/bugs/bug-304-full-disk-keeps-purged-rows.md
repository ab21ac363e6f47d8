# A full disk stayed full after everything was purged

**Found by** a model that tested the storage, with 20 MiB of state and 10 MiB of reserve. 175 MiB of segments remained for no retained byte.

**Cause.** Each compaction began with a rewrite of the whole state, which did not fit, and whose failure ended the run before it reached the dead rows.

**Fix.** The run goes on with the rows after a failed rewrite of the state. That rewrite is installed one segment at a time, and masks the keys that it has finished in its inputs, so it needs room for a few segments only.
A disk counts as full while it has less than the reserve *plus the size of the state* free, because acks or purges can make a checkpoint write every record again.

**Cost.** Without a quota, a disk takes as many bytes fewer as its state has. A state compaction writes one manifest per segment.

**Tests.** `dead_rows_are_freed_although_the_rewrite_of_the_state_does_not_fit` and `state_is_compacted_in_less_space_than_it_takes` in `crates/storage/src/file/tests/faults.rs`.
