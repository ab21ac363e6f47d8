# Bug 402: A returned, subscribed member lost new messages

**Found by.** A model that followed up the leads of the tests of groups.

**How it showed.** A dormant member returned during a failover, and subscribed. 5 to 13 of the 64 messages that were sent afterwards became `expired` gaps at
once.

**Cause.** A dormant member retained nothing until its row was read. A new primary executed the waiting sends before that, and any primary can get a send before
the directory change that announces the return.

**Fix.** A group with dormant members retains each message for two to four ticks (`recent_after`). While the row of a returned peer is being read, or a new
primary still looks for such rows, the group is not reviewed, so nothing in it expires. That also protects an archived member that is not dormant.

**Rejected.** Making a send wait for the rows of live peers. It does not cover a return that the primary has yet to hear of, and an unreadable row would stop
the sends.

**Cost.** A group with a dormant member retains up to a quarter of a period of messages, and 4 minutes at most. They count toward `max_bytes`, may reach rows,
and cost an `Expire` entry every two ticks. `Extras` has a new last field.

**Test.** `dormant_member_gets_a_message_that_was_saved_before_the_primary_knew_of_its_return` and
`nothing_expires_for_a_returned_member_while_its_row_is_being_read` in crates/shard/tests/host/absences.rs.
