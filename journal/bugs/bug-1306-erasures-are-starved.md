# 1306: Steady deletions, or a sealing run, starve the erasure of other segments

**Found by.** A tester, which was a model, on real nodes.

**How it showed.** With two deletions a second in two segments, a third was not rewritten in 120 s. During a run, none was rewritten in 90 s.

**Cause.** The rewrite always took the first marked segment in key order, and started only when no run had a next segment. It skipped the run's own segments, whose rows were not dropped.

**Fix.** The [erasure queue](../erasure-queue.md) takes the lowest index, alternates with the run, and builds a segment of the present run again from its rows.

**Cost.** A process can hold a second draft of 32 MiB in memory. While a shard has a marked segment, its drafts are pulled at 16 MiB/s or more, instead of 2.

**Test.** `steady_deletions_in_other_segments_starve_no_erasure` and `payloads_of_an_earlier_run_and_of_the_present_one_are_erased_before_that_ends` in testing/sim/tests/scripted/erasure.rs.
