# 1603: A message was dropped at its last ack, although its group had a history

**Found by.** A tester, which was a model.

**How it showed.** With a history of 15 s, a message that was acknowledged after 30 s was gone at once. So was one that was still owed when the history was set.

**Cause.** The history counted from the send, and a new one started after the last sequence.

**Fix.** Each trim dates the ranges that have ceased to be owed, and the history counts from there. A new history includes what is owed. [The design](../history-and-retained-values.md) has the alternatives.

**Cost.** It needs protocol version 6, and a field in the group's record. A message stays longer by the time for which it was owed, and later members can read it meanwhile.

**Test.** `history_counts_from_the_last_ack_also_if_it_is_set_after_the_send` and the two tests after it in crates/shard/tests/host/histories.rs. `new_member_reads_the_history_but_not_the_backlog_of_another` had the old rule, and now expects the new one.
