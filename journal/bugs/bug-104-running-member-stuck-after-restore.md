# Bug 104: After a restore, a member that kept running received nothing

**Found by.** A model that tested the operator's tools.

**How it showed.** A restore undid a join, and the admin repeated it. The member got no event, also on a new subscription.

**Cause.** A member discards a status with a lower log index than its last one, and the restored log was shorter than the lost one.

**Fix.** The log itself skips to the [index floor](bug-103-sequences-recur-after-recovery.md), so statuses and event IDs keep growing, and the member needs no reset.

**Cost.** None beyond that skip.

**Test.** `running_member_gets_the_messages_of_a_group_that_is_created_again_after_a_restore` in testing/sim/tests/scripted/histories.rs.
