# Bug 710: `listen` repeated lines after SIGTERM

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** 20 restarts of a busy `listen >> FILE` left over 1,000 messages in the file twice. A pipe got a truncated last line.

**Cause.** The signal cancelled the future of a write that its thread then completed, so those lines were never counted.

**Fix.** The write's state is in `LinePrinter`, and survives a cancellation. After a signal it drops the lines that it has not begun, completes the rest, and waits for a reader that makes progress.

**Cost.** A stop takes up to 2 s with a stalled reader, and up to `--timeout` with a slow one. Lines that are still in the pipe then are printed again by the next run.

**Test.** `listen_completes_and_acknowledges_its_lines_at_sigterm` in crates/cli.
