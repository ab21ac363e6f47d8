# Bug 789: The SQLite consumer never joined its groups on a replaced node

**Found by.** A model that tested the examples.

**How it showed.** With its old database on a node with a new identity, it ran without output and missed all deposits. So it did in a group that was created again.

**Cause.** Since the fix of bug 722, it took a stored cursor as proof of a membership.

**Fix.** It joins each group at each start, as in 11f5469, and retries while the shard is unavailable. It records the sequences between its cursor and a new
membership in `gaps`, as `not_member`. A table of the peers that have joined would not have covered a recreated group.

**Cost.** A restart undoes a removal from an open group that is still on its command line, as in 11f5469. The start waited for the shards of all its groups, which was [bug 792](bug-792-unavailable-shard-blocks-consumer.md).

**Test.** `test_consumer_with_a_cursor_joins_on_a_new_node_or_in_a_recreated_group` in examples.
