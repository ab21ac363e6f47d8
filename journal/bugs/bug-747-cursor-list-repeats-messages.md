# Bug 747: A list in one `--cursor` repeated messages

**Found by.** A model that tested the clients.

**How it showed.** `listen --cursor a=5,b=6` printed both groups from their last acks before it failed. With `b=0` it did not fail.

**Cause.** A name may have `,` and `=`, so this is a cursor of the group `a=5,b`.

**Fix.** The command fails before it subscribes if that group does not exist and `a` does.

**Cost.** Up to two reads for each cursor of that form.

**Test.** `listen_refuses_a_list_in_one_cursor_before_it_prints` in crates/cli.
