# Bug 416: A former member's gap was dropped as soon as it arose

**Found by.** A model that tested the features of groups.

**How it showed.** In a group with a long period, a former member's messages were purged over seven of the cluster's periods after its leave. One period later
it got only `long_absence`.

**Cause.** `count_outdated_intervals` counted from the leave alone.

**Fix.** An ended membership with a gap is dropped only once that gap is seven periods old. `progress_clock` records when it arose. For messages that expire
while the former member is archived, the primary takes a bound: one and a half of the cluster's periods after the clock in its row, or the shard's last release
of an older message (`late_release_clock`). It archives the member again with the generation of that bound.

**Rejected.** Deriving the bound from the group's period. A model that attacked the fix showed that a deleted group has left memory by then, and its period with
it.

**Cost.** The row of a former member and the header have one more number. One whose messages expired in the archive is read twice before its drop, and up to
seven periods late in a shard with long groups.

**Test.** `gap_of_a_former_member_stays_for_seven_periods_after_it_arose` and `gap_that_arose_late_in_the_archive_stays_although_its_period_is_no_longer_known`
in crates/shard/tests/host/absences.rs.

The same model showed that each new gap kept all earlier memberships of its peer, until a name that is created often reached the limit of 1,024. A recipient has one
clock for its gaps, so beyond 512 memberships the oldest are dropped by the age of their end alone
(`new_gaps_do_not_keep_old_memberships_until_a_name_cannot_be_created`).
