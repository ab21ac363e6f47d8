# Bug 777: After a restore, the gateway example read in a loop and reported no gap

**Found by.** A model that tested the client libraries, as a lead. A test confirmed it.

**How it showed.** A browser that connected after a restore made the gateway read the history without pause. One whose position was undone skipped the reused sequences without a gap.

**Cause.** A catch-up waited for the subscription's last sequence, which no longer existed. Only the start of the history was checked for a gap.

**Fix.** A catch-up repeats only for what has arrived during its read. Any skipped sequence is a gap, so each browser gets one before the first message after `cluster recover`.

**Test.** `test_gateway_finishes_a_catch_up_and_reports_a_gap_after_a_restore` in examples.
