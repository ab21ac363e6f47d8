# 856: After a pause, the members of one group on a shared link never caught up

**Who found it.** A model that attacked the fix of [bug 846](bug-846-slow-member-delays-fast-members.md), which caused it.

**How it showed.** Eight members share a link that their group fills to 46%. After a pause of 3 s, their lag grew to 29 to 39 s within 80 s. Nothing was lost.

**Cause.** The rate classes had fixed bounds, so noise divided the members of one bottleneck. Each class had its own batch in flight, which lowered all rates and divided the members again.

**Fix.** Classes are relative. A member is in the highest one unless its rate is under the group's. Then it is in the highest one in which no other member is 1.5 times as fast.
The script passed in 2 of 2 runs, its variant with 20 members at 30% load in 1 of 1, that with a throttled member in 1 of 2, and the script of 846 in 2 of 2.

**Tried.** With only two classes, a member whose congestion window was growing waited for the slowest one, and `distant_members_catch_up_beside_one_whose_link_is_too_slow` failed.
With fixed bounds and a move to any higher class of a similar rate, the members still lagged by 16 s or more after a minute.

**Cost.** One pass over the site's readers per sample of a rate under 1. A member can wait for one that has two thirds of its rate.

**Limit.** See [858](bug-858-stalling-member-blocks-site.md).

**Test.** `members_of_one_bottleneck_converge_although_their_rates_differ` in `crates/shard/src/service/reconciler/shared_answers.rs`.
