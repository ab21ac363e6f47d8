# Bug 624: A non-member's cursor or ack beyond the last sequence was accepted

**Found by.** A model that followed the other tests' leads.

**How it showed.** The cursor 100 and the ack 100 for a group of 3 messages got no error.

**Cause.** Without an interval, a status has only an upper bound of the last sequence, and the member ignored it.

**Fix.** The member keeps that bound, and refuses what exceeds it. For a group that does not exist, the bound is the shard's highest sequence of a deleted name.

**Cost.** A cursor for a name that never existed can end a subscription.

**Test.** `cursor_and_ack_beyond_the_last_sequence_are_refused_without_a_membership_too` in crates/member/tests/inbox/acks.rs.
