# 1007: One saturated host made a peer's sends to an unrelated group fail

**Found by.** A tester, which is a model.

**How it showed.** With 40 groups whose members shared a slow downlink, over three quarters of the sends to another group were refused.

**Cause.** From 16 paused groups on, the sender took its own uplink for the cause, and paused every group.

**Fix.** A group whose multicast has caused no pause of its own is exempt, until one does. The other groups wait in a queue of their own, so they do not block it. Counting hosts instead of peers was rejected, because two slow hosts would have the same effect.

**Cost.** An unrelated group's first send still waits for one turn among the paused groups.

**Test.** `many_paused_groups_hold_back_only_groups_that_may_share_their_links` in crates/member.
