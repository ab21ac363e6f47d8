# 1106: A compact group never archived its former members

**Found by.** A tester, which was a model.

**How it showed.** With 400,000 former members of a presence list, other groups' sends waited in stalls of up to 0.8 s, for 13 s of 20.

**Cause.** A hold retained no replaced values, so a former member that was owed one stayed in memory. Each leave scheduled a review, which visited all of them six times.

**Fix.** A hold counts the ranges of its ended memberships separately, and retains the replaced values within them. Using all held ranges was rejected: one archived member's open range would then retain nearly every replaced value, and fill the group's million messages within hours.

In the tester's case, calls of over 100 ms then took 0.7 s of the 20, and the longest 0.2 s (measured once, on a loaded machine).

**Cost.** It needs protocol version 6, and a second set of buckets in such a group's record. A trim still visits each disjoint range. The values that former members are owed still count toward the limit of a million messages.

**Test.** `archived_former_members_of_a_compact_group_keep_only_their_own_replaced_values` in crates/shard/tests/host/large_groups.rs.
