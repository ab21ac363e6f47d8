# 527: the retry of a send from before the upgrade is refused

**Found by.** A model that tested the fix of bug 501.

**How it showed.** After an upgrade from 11f5469, a retry to a group that was never deleted got `idempotency_conflict`, because all members had joined after the send.

**Cause.** 11f5469 did not record whether a key belongs to a predecessor, and the fix of bug 501 took every doubt for a predecessor. It also did that with the
predecessors that the conversion of 0.1.0 only assumes.

**Fix.** `find_key_origin` has three answers. A deletion ends every membership and the history, and leaves its retained messages to a predecessor. So a key is the
present group's if a current membership, the history or a retained message of that group starts at or before its send. Without such a proof or a recorded predecessor, the
answer is `idempotency_conflict` with the outcome `unknown`, and nothing is saved.

**Why the rest stays unknown.** "Send, ack, replace the member" and "send, delete, create with another member, ack" leave the same record once the former member is forgotten. An ack would be
false after the second, and a refusal after the first. The row of a deleted name does not decide it either, because a name that is created again while it owes a `left` never gets one.

**Cost.** Such a retry, also to a group without members or history, is not acknowledged. One more refusal reason in the log and the protocol.

**Test.** `key_from_before_the_upgrade_has_a_known_origin_only_where_the_group_proves_it` and `retry_from_before_a_possible_deletion_is_neither_acknowledged_nor_refused`
in crates/shard. The finder's script was run on real processes before and after.

A second model checked that argument. Equal stored states get equal answers, and each definite one is false after one of the two histories, so no fix exists.
tests/upgrades/test_upgrade_steps.py shows the unknown outcome.
