# 1445: A member that had missed a restore passed no revocation on to the next one

**Found by** a tester, a model, on real nodes, as the rest of 1438.

**How it showed.** The member joined a restore of the first successor's backup. A token that it knew to be revoked worked again, and a kick was gone.

**Cause.** The shared revision was found only for the direct predecessor and for other successors.

**Fix.** The tenancy's list of origins also gives it for each earlier ancestor. A successor keeps the forgotten kicks of its predecessors, so that the ancestor's do not return.

**Test.** `test_restore_of_a_successor_repeats_the_revocations_of_a_member_that_has_missed_it` in tests/durability/test_successor_inheritance.py.

**Cost.** None. The list lacks the successors that have started before protocol version 6.
