# 1610: An unread count ignored the peer's ack after a leave

**Found by.** A tester, which was a model.

**How it showed.** A peer acknowledged all ten messages of a public group and left. Its count was then 10.

**Cause.** The count looked for the cursor only among the current members.

**Fix.** It uses that of a former member too.

**Cost.** None. Once the shard has forgotten the membership, the peer has no replicated ack, and counts from the start like any other reader.

**Test.** `unread_count_starts_at_the_last_ack_after_a_leave` in crates/shard/tests/host/public_groups.rs.
