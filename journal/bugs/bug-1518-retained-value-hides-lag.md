# 1518: One retained value made a group's lags wrong

**Found by.** A tester, which was a model.

**How it showed.** A member that was owed 500 messages had `owed_message_count` 0, and was no backlog holder.

**Cause.** A group with a table of keys counted only the messages in that table.

**Fix.** The count adds the messages of the spans and those of the table.

**Cost.** None.

**Test.** `lag_counts_the_messages_with_and_without_a_key` in crates/shard/tests/host/retained_values.rs.
