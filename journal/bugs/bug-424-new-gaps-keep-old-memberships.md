# Bug 424: Each new gap kept an offline peer's old memberships

**Found by.** A model that attacked the fixes of groups and expiry.

**How it showed.** A name with an offline member was created, sent to and deleted again and again. Creation 1,025 was refused as `overloaded`.

**Cause.** The fix of bug 416 dates all gaps of a recipient by its newest, and that of bug 412 counts every unacknowledged membership.

**Fix.** A recipient with several memberships records when its gap reached the end of each, and each is dropped seven periods after that. A first fix dropped
those beyond 512 by the age of their end alone, which was too early for a group with a long period.

**Cost.** Up to 16 bytes per expired membership of a peer that has several in one group.

**Test.** `gaps_of_many_memberships_stay_for_seven_periods_after_they_arose` and `new_gaps_do_not_keep_old_memberships_until_a_name_cannot_be_created` in crates/shard/tests/host/absences.rs.
