# Bug 139: A running subscription skips sends in a group that has been idle since its cursor

**Found by.** A model that tested the fix of bug 130.

**How it shows.** All nodes start from images without `cluster recover`. A client that has read nothing of a group since it subscribed with a cursor gets no gap for the reused sequences.

**Cause.** That cursor is a bare number, so this is a case of [109](bug-109-crashed-peer-accepts-fork.md).

**Fix.** A library gives such a cursor the history of the connection on which it first subscribes, and later names that in a `position` with `"cursor": true`.
The node checks it together with the `subscribe`. Up to the group's last sequence, the messages between the fork point and the cursor become a gap, where the bare cursor would have skipped them.
Beyond it, the subscription ends with `invalid_request` as before, so a wrong cursor proves no loss ([bug 635](bug-635-shared-cursor-turns-messages-into-gaps.md)).

**Rejected.** A confirmation of each cursor by the node: 4,000,000 of them exceed a connection's output limit, and a cursor stays unprotected until its shard has answered.

**Cost.** After each start of a generation, one more command and fetch for each such group. Not measured.

**Test.** `cursor_with_a_history_gives_a_gap_only_for_existing_messages` in crates/member; `test_cursor_of_an_idle_group_gives_a_gap_after_a_restore_and_none_after_a_restart` in sdk/conformance.
