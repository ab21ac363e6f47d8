# Bug 795: The chat example acknowledges the lines that stay unread in its pipe

**Found by.** A model that tested the latest fixes of the examples.

**How it showed.** The reader took one line and exited. The returning user got none of the 20 messages.

**Cause.** The example acknowledges a line once the pipe has accepted it. `listen` waits until it has left the pipe.

**Constraint.** Node.js has no call for a pipe's unread bytes (`FIONREAD`), so the fix of `listen` needs a native module.

**Rejected, without an attempt.** Holding all acks until a last write has succeeded lets a running chat's messages expire, and that write proves no read either.
Reopening the pipe through /proc to look for unread bytes takes them from its reader.

**Fix.** The example acknowledges only what it prints to a terminal or a file. Through a pipe or a socket, messages come again at the next run, and it says so.
Refusing a pipe was the other option, but it ends uses such as `| tee` that lose nothing.

**Test.** `test_chat_acknowledges_no_line_that_may_be_unread_in_a_pipe` in examples.
