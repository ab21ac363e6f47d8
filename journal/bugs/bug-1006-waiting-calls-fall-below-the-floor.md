# 1006: A shard ignored a peer's waiting calls once 131,072 later ones had passed them

**Found by.** Two testers, which are models.

**How it showed.** A burst to one group stopped until its timeout while the peer kept other groups of the shard busy.

**Cause.** A call got its counter at submission. The shard keeps 131,072 results of a peer, so it raised its floor past calls that had never been transmitted, and dropped them without an answer.

**Fix.** A call gets its counter at its first transmission, and a repetition goes before the waiting groups.

**Cost.** One more hash table entry per call in flight. A session's counters are the client's, so a call of a session that waits while 131,072 others of that session pass it in one shard still ends as `session_expired`, with an unknown outcome.

**Test.** `waiting_call_takes_its_counter_after_the_calls_that_pass_it` in crates/member.
