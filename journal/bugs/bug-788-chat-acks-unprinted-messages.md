# Bug 788: The chat example acknowledged messages that it could not print

**Found by.** A model that tested the examples.

**How it showed.** With its output on /dev/full or on a pipe without a reader, it acknowledged the waiting messages and exited with 0.

**Cause.** `console.log` ignores write errors.

**Fix.** It acknowledges an event once its write has succeeded. After a failed write it finishes its sends and exits with 1.

**Cost.** None. A line that a pipe has accepted counts as printed even if its reader then exits, because Node.js cannot ask for a pipe's unread bytes as `listen` does.

**Test.** `test_chat_acknowledges_no_message_that_it_cannot_print` in examples.
