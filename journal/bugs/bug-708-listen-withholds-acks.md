# Bug 708: `listen` withheld the acks of a slow reader

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** A reader took 4 lines a second in a group with a period of 5 s. Over 1,100 of 2,000 messages expired.

**Cause.** `listen` acknowledged only between batches, and the write of one batch blocked until the pipe had taken 256 lines.

**Fix.** `LinePrinter` writes to a pipe in atomic pieces of 4 KiB, so it always knows how much is written, and it measures the pipe every 1 to 10 ms while a write blocks.

**Cost.** A pipe gets more, smaller writes. The throughput was not measured.

**Test.** `listen_acknowledges_read_lines_while_its_pipe_is_full` in crates/cli.
