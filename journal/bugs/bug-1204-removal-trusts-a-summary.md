# 1204: A decommission accepts last holders after a first sealing, or during a failover

**Found by.** Two testers, both models, on real nodes.

**How it showed.** Both holders of a segment were decommissioned within a second of their shard's first sealing, or while its primary had stalled.

**Cause.** The controllers asked only the shards whose summary had shown segments, and the rows were dropped without waiting for that. For a peer outside the directory, they read the last summary, and passed if there was none.

**Fix.** [One check](../removal-check.md) reads no summary, and fails without an answer. A primary drops rows only once its assignment says that it has segments, and that mark is never cleared.

**Cost.** A shard that has ever sealed repeats its summary every 3 s, and blocks the removal of storage peers while it is unavailable.

**Test.** `holders_of_a_first_segment_are_not_all_decommissioned_for_its_dropped_rows` and `last_holder_that_has_left_the_directory_is_kept_also_during_a_failover` in testing/sim/tests/scripted/removals.rs.
