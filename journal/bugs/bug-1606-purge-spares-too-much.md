# 1606: A purge of a recreated group spared too much

**Found by.** A tester, which was a model.

**How it showed.** (a) A member that was still owed a message of the deleted group kept all messages of the new one. (b) After another peer had created and deleted an empty group of the name, the first admin could no longer purge its own deleted group.

**Cause.** (a) A recipient has one gap, which precedes all its messages. (b) The predecessor's admins were intersected with those of every later group.

**Fix.** Only (b) is fixed: a group that retains no message of its own leaves the predecessor as it is. (a) needs a gap between two deliverable messages, which the shard's status cannot express. A refusal would instead let one absent member block the purge for all others, which succeeds today.

**Cost.** (b) needs protocol version 6.

**Test.** `empty_group_between_two_others_keeps_no_admin_of_both_from_purging` in crates/shard/tests/host/quotas.rs.
