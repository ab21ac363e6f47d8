# 1415: After a secret rotation, a peer that had missed the restore could never join

**Found by** a tester, a model, on real nodes.

**How it showed.** The peer had the current secret, and waited with `belongs to another cluster`.

**Cause.** Only a successor's first secret named the successor.

**Fix.** A later secret names it in a prefix, and `secret reload` refuses to start a rotation without that. Letting a peer follow any later successor that shares its secret was rejected: one restored node that is started with the live secret would then take over the live cluster, as in [the earlier bugs](../successor-clusters.md).

**Test.** `test_member_that_missed_the_restore_joins_with_a_rotated_secret` in tests/durability/test_rehearsed_restores.py.

**Cost.** A rotation in a successor needs the prefix. One that is made by restarts alone is not checked, and a cluster that has lost the name regains it with its next rotation.
