# 1438: A second restore revived revoked tokens and kicked users

**Found by** a tester, a model, on real nodes.

**How it showed.** A member that knew a revocation joined one restore of a backup, and then another. The second accepted the token.

**Cause.** A successor took revocations only from a directory of its predecessor, which the first restore had replaced. Another history may lack a token because it is older.

**Fix.** The tenancy lists the revisions from which its successors have started. Two of them share the tokens up to the lower one, so a shared token that either lacks was revoked. Only a peer that the cluster already knows counts, so the hosts of a rehearsal still pass nothing on.

**Test.** `test_second_restore_repeats_the_revocations_that_a_member_knows_and_not_those_of_a_rehearsal` in tests/durability/test_successor_inheritance.py.

**Cost.** About 15 bytes in the directory per restore.

**Limit.** If the first restore is of an older backup, it forgets the revocation of a token that only the newer one has.
