# Bug 424: Each new gap kept an offline peer's old memberships

**Found by.** A model that attacked the fixes of groups and expiry.

**How it showed.** A name with an offline member was created, sent to and deleted again and again. Creation 1,025 was refused as `overloaded`.

**Cause.** The fix of bug 416 dates all gaps of a recipient by its newest, and that of bug 412 counts every unacknowledged membership.

**Fix.** Beyond 512 memberships, the oldest are dropped by the age of their end alone.

**Cost.** Up to 512 memberships stay for longer than seven periods. Beyond them, the gap of a group with a long period may give way to `long_absence` sooner
than seven periods after it arose.

**Test.** `new_gaps_do_not_keep_old_memberships_until_a_name_cannot_be_created` in crates/shard/tests/host/absences.rs.
