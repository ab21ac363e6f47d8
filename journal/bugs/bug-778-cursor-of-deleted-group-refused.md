# Bug 778: `listen` refused the cursor of a deleted group whose name resembles a list

**Found by.** A model that tested the commands, as a lead. A test confirmed it.

**How it showed.** `--cursor tenant=5:chat=17` failed if `tenant=5:chat` no longer existed and `chat` did.

**Cause.** The check of bug 764 refused a possible list also if reading it as a name could repeat nothing.

**Fix.** It ignores a part that has a cursor of its own, or that the command does not print. Any other case is ambiguous, and is still refused with its cause.

**Test.** `listen_accepts_a_cursor_that_resembles_a_list_if_no_message_can_repeat` in crates/cli.
