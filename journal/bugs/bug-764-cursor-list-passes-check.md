# Bug 764: Some lists in one `--cursor` still repeated messages

**Found by.** A model that tested the fix of bug 747, as a lead. A test of the command confirmed it.

**How it showed.** `listen --cursor absent=1,room=1` printed `room` from its last ack.

**Cause.** The check read only the list's first group, split it at the first comma or space, even within a name, and passed if a read failed.

**Fix.** It splits at each `=` that a number and a separator follow, and refuses the cursor if any part exists while the whole name does not. A deleted group with a backlog exists for this purpose. A failed read fails the command.

**Cost.** One read for each part of such a cursor.

**Test.** `listen_refuses_a_list_of_cursors_whatever_its_separator_and_first_group` in crates/cli.
