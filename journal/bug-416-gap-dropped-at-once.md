# Bug 416: A former member's gap was dropped as soon as it arose

**Found by.** A model that tested the features of groups.

**How it showed.** In a group with a long period, a former member's messages were purged over seven of the cluster's periods after its leave. One period later
it got only `long_absence`.

**Cause.** `count_outdated_intervals` counted from the leave alone.

**Fix.** An ended membership with a gap is dropped only once that gap is seven periods old. `progress_clock` records when it arose. For messages that expire
while the former member is archived, the primary derives that from a clock in its row, and archives it again with the generation of the gap.

**Cost.** The row of a former member has one more number. One whose messages expired in the archive is read twice before its drop.

**Test.** `gap_of_a_former_member_stays_for_seven_periods_after_it_arose` in crates/shard/tests/host/absences.rs.
