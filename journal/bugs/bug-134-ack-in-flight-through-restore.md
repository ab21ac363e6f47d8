# Bug 134: An ack call that was in flight through a restore dropped new messages

**Found by.** The model that fixed bug 126.

**How it showed.** `ack_durably` of sequence 5 of a lost history succeeded on the restored cluster, and covered four messages that nobody had read.

**Cause.** The member checked such a call only at its submission, and only if it knew of a loss.

**Fix.** The call names the fork point of the generation that has delivered its message, by the positions of the member or of a [client library](bug-130-second-subscriber-hides-reused-sequences.md). The shard refuses it beyond that point.
An ack of what was read only in a page gets that check only after `cluster recover`; the rest belongs to [109](bug-109-crashed-peer-accepts-fork.md).

**Cost.** One byte per call, and one more reason of a refusal in the log.

**Test.** `ack_call_of_an_earlier_generation_names_its_fork_point` in crates/member; `test_durable_ack_that_is_in_flight_through_a_restore_is_refused` in sdk/conformance.
