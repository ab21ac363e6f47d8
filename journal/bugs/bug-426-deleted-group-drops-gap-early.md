# Bug 426: A deleted group with a long period dropped its gaps early

**Found by.** A model that attacked the fixes of groups and expiry.

**How it showed.** A deleted group had over 256 offline members and a longer period than the cluster. A member got only `long_absence`, five periods after the
expiry.

**Cause.** The fix of bug 416 dated an archived gap by its group's period, which had left memory with the group.

**Fix.** The shard records when it last released a message of archived former members later than the cluster's period explains. No archived gap counts as older
than that.

**Cost.** A header field. Archived gaps of other groups in that shard may stay up to seven periods longer.

**Test.** `gap_that_arose_late_in_the_archive_stays_although_its_period_is_no_longer_known` in crates/shard/tests/host/absences.rs.
