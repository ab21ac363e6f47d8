# One full disk and a restart of another node erased all histories

**Found by** a model that tested the fixes of 302 and 319, which had caused it. With five hosts, one full disk and an orderly restart of 3 s, every history was gone although four disks were empty.

**Cause.** The lasting space came from a quorum of the replicas that were present, so one absence made the full one needed. A start also forgot how much space other programs had left, so a shortage of one second counted as lasting.

**Fix** (`crates/replication/src/primary/space.rs`). For the lasting space, the quorum is that of the complete shard, and an absent replica counts as empty. A replica's used bytes count only up to the replicas' median,
because what a minority stores beyond that may be stale (a node that returns with a delivered backlog) or duplicate (322). A storage that starts takes any shortage as passing for its first minute.

**Cost.** With one full disk and one absent node of five, sends are refused until either is back. If a minority of a shard's hosts stores more than the others and is full, sends are refused until replicas have moved.

The minute was later replaced by a budget (`bug-324-other-program-erases-history.md`), and the median with its test by the live size (`bug-325-small-host-erases-histories.md`).

**Tests.** `history_survives_one_full_disk_while_another_replica_is_absent` in `testing/sim/tests/scripted/disks.rs`, `rows_that_only_a_minority_stores_cause_no_lasting_shortage` in `space.rs`,
and `full_disk_that_a_start_without_a_budget_finds_is_no_lasting_shortage` in `crates/storage/src/file/tests/faults.rs`.
