# 1606: A purge of a recreated group spared too much

**Found by.** A tester, which was a model.

**How it showed.** (a) A member that was still owed a message of the deleted group kept all messages of the new one. (b) After another peer had created and deleted an empty group of the name, the first admin could no longer purge its own deleted group.

**Cause.** (a) A recipient has one gap, which precedes all its messages. (b) The predecessor's admins were intersected with those of every later group.

**Fix.** (a) A purged range may follow the spared messages. The recipient's owed ranges omit it, the member reports it as a gap when it gets there, and `expired_through` passes it once the spared messages are acknowledged or have expired. Such a range starts with a membership, so it only ever cuts off the start of one. (b) A group that retains no message of its own leaves the predecessor as it is.

The first attempt left (a) open, because the status seemed unable to express that gap. A refusal was rejected: one peer that is owed a predecessor's message could then block every purge for up to ten years.

**Cost.** Both need protocol version 6. A membership that continues across a predecessor which the import from 0.1.0 has only assumed is still spared whole.

**Test.** `purges_of_successors_leave_a_member_only_the_messages_that_each_must_spare` in crates/shard/tests/host/absences.rs, `empty_group_between_two_others_keeps_no_admin_of_both_from_purging` in quotas.rs, and `test_purge_of_recreated_group_spares_only_the_messages_of_its_predecessor` in tests/retention/test_purges.py.
