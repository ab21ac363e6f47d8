# 1602: Lowering `max_bytes` dropped the whole history, or left it above the limit

**Found by.** A tester, which was a model.

**How it showed.** Of 10,000 messages, none remained under a limit that fits 968. If the messages were still owed when the limit was lowered, all stayed after their ack.

**Cause.** An eviction released whole spans, and a span can be an eighth of an earlier, larger backlog, or of a predecessor's. Only a send and a change of the settings evicted.

**Fix.** An eviction ends within a span, and drops at most a 64th of the limit in advance. Each review evicts, and an entry that releases messages of a group above its limit schedules one.

**Cost.** A group at its limit logs an eviction per 64th of the limit instead of per eighth. Within a span of mixed sizes, the point of the cut is interpolated.

**Test.** `lowered_max_bytes_keeps_the_newest_messages_that_fit` and `backlog_of_a_predecessor_makes_max_bytes_drop_no_further_history` in crates/shard/tests/host/histories.rs.
