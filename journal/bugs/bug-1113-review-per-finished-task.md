# 1113: With thousands of segments, a purge or a holder's loss saturates the primary

**Found by.** A tester, which was a model, on real nodes.

**How it showed.** With 5,000 segments, sends to another group took 14 to 23 ms instead of 1. With 9,000, an idle shard stalled for up to 70 ms each second.

**Cause.** Each finished removal, repair or draft started a review of all segments, which started at most four further tasks. A review was one step.

**Fix.** A review visits 128 segments per step, and leaves queues of repairs, lost segments and due lists. A finished task takes the next one from its queue. It advances the next review only to 0.2 ms per segment after the last.

**Rejected.** An index of the segments by their state. A copy's state follows from the directory and from timeouts, so each change of those would have to update it.

**Cost.** The metric `shard_segment_visit_total`. A review still takes a few microseconds per segment and second, and a finished draft scans the table's flags.

**Test.** `repairs_and_removals_do_not_visit_all_segments_each` in testing/sim/tests/scripted/many_segments.rs.
