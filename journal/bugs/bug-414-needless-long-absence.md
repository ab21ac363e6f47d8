# Bug 414: A busy subscriber that had missed nothing got `long_absence`

**Found by.** A model that tested the API.

**How it showed.** A peer left 20 groups a second and acknowledged every event. It got the notice, which then never ended.

**Cause.** The node advanced its mark only if it had no fetch and no unacknowledged `left` at the instant of a check.

**Fix.** That of bug 406: only a drop causes the notice.

**Cost.** None beyond that of bug 406.

**Test.** `long_absence_without_a_drop_gives_no_notice` in testing/sim/tests/scripted/absences.rs.
