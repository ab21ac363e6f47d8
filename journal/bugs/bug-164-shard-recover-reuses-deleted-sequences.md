# Bug 164: After `shard recover` gave up a backlog, a recreated name reused its sequences

**Found by.** A model that tested forced recoveries.

**How it showed.** Eight deleted groups were created again, and started at 1. A member with its stored cursors got 80 of 160 new sends, and no gap.

**Cause.** A shard that serves has its whole log, so it gives up only rows, and skips no sequences. But the last sequence of a deleted name is a row too.

**Fix.** When the loss is accepted, the primary folds the deleted names into the sequence floor, as on a full disk. It gives the rows up only once that entry is committed.
The command's output and help no longer say that sequences are always skipped, or assigned again.

**Rejected.** Skipping to an index floor. That needs a new epoch, to which the operator's consent does not extend, and gives a gap to members that have lost nothing.

**Cost.** New groups of that shard start above its highest deleted sequence.

**Test.** `deleted_name_whose_row_an_operator_gave_up_reuses_no_sequence` in testing/sim.
