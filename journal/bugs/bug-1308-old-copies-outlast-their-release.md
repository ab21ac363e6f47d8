# 1308: Old copies stay after a split, an interrupted sealing or a failed removal

**Found by.** Two testers, both models, on real nodes.

**How it showed.** A deleted payload stayed in a holder's file for up to an hour, or until a restart.

**Cause.** A release was sent once. Whatever it missed waited for the holder's next report, whose interval grows to an hour. A holder forgot a copy before its removal had succeeded.

**Fix.** A primary repeats a release until the holder confirms it. A holder reports a partly released copy to the other half of the split at once, reports to each new primary within 18 s, and repeats a failed removal every 5 s.

At first the repetition also reached the returning holders of a segment that was given up, and deleted its only intact copies. `forced_recovery_gives_up_a_segment_without_a_live_holder` caught that. Those copies get a quarantine again.

**Cost.** One answer per release, and one report from each holder of a shard after a failover.

**Test.** `release_is_confirmed_is_reported_to_the_other_half_and_outlasts_a_failed_removal` and `old_process_reports_its_copies_to_a_new_primary` in crates/holder/tests/holder/main.rs, and `copy_of_a_draft_that_a_failover_has_interrupted_is_deleted` and `release_reaches_a_holder_that_was_paused` in testing/sim/tests/scripted/erasure.rs.
