# 328: the same excess was dropped every second

**Found by** a model that checked its record of clients' requests. After a restart with a lower quota, 1,230 MiB of history shrank to 0 instead of 680 MiB.

**Cause.** Dropped rows counted as used until their compaction, which waits a second per GiB, and at most an eighth of the capacity was discounted for them.

**Fix.** That of `bug-325-small-host-erases-histories.md`: the excess follows the live size. A host announces its shrinking to idle shards, so that their primaries do not act on an old report.

**Cost.** See 325.

**Test.** `excess_is_dropped_once_while_its_rows_wait_for_a_compaction` in `crates/shard/tests/host/quotas.rs`.
