# Bug 438: A rejoined member's gap was dropped as soon as it arose

**Found by.** A model that attacked the fixes of bugs 420 and 424.

**How it showed.** A group with a long period owed an offline member a message, and was created again with the default period. Soon after the expiry, `long_absence` had replaced the gap, `joined` and `left`.

**Cause.** The gap of a current member was dated by its progress clock plus the group's present period, although the expiry had used the longer one.

**Fix.** The clock that was recorded at the expiry of a membership overrides that estimate.

**Cost.** A member whose ended membership expired in the archive gets that clock at its restore, so it can get the gap and `left` where it would have got `long_absence`.

**Test.** `gap_of_a_rejoined_member_stays_for_seven_periods_after_the_period_has_shrunk` in crates/shard. The finder's script passes.
