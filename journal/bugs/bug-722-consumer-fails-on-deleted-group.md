# Bug 722: The SQLite consumer could not start once one of its groups was deleted

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** It exited with `group_not_found`, and that group's deposits expired.

**Cause.** It joined every group at each start, and any refusal ended it. That also undid a removal from an open group.

**Fix.** It joins only the groups without a stored cursor, and reports a group that is missing or closed without exiting.

**Cost.** It does not join a recreated group by itself. That caused [bug 789](bug-789-consumer-never-joins-on-new-node.md), whose fix joins every group again.

**Test.** `test_consumer_applies_the_deposits_of_a_deleted_group` in examples.
