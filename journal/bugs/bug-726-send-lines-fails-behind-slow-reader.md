# Bug 726: `send --lines` failed if the reader of its output paused

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** Behind a pager it stopped after about 3,000 lines, and blamed the node.

**Cause.** It wrote its output with blocking calls on the runtime's only thread, so the client's task could not read the results before their deadlines.

**Fix.** It writes through tokio's standard output.

**Cost.** None.

**Test.** `send_lines_waits_for_the_reader_of_its_output` in crates/cli.
