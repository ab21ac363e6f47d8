# Bug 208: After the upgrade, one failure blocked a backlog

**Found by.** A model that tested the copies.

**How it showed.** The host that had stopped last failed during the copy. The others held the messages, but the shard reported them as missing.

**Cause.** All rows had the last index of the longest log. Above 32 MiB they became a hole at the other replicas, which only that host could fill.

**Fix.** The comparison of bug 207 leaves no hole on a replica that was nearly current. The first configuration, with which the converted rows commit, waits for
every replica whose snapshot makes progress.

**Cost.** See bug 207.

**Test.** `imported_replica_receives_only_the_rows_that_differ_and_has_no_hole` in crates/replication. The wait has no test of its own.
