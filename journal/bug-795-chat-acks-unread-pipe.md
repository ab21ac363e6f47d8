# Bug 795: The chat example acknowledges the lines that stay unread in its pipe

**Found by.** A model that tested the latest fixes of the examples.

**How it showed.** The reader took one line and exited. The returning user got none of the 20 messages.

**Cause.** The example acknowledges a line once the pipe has accepted it. `listen` waits until it has left the pipe.

**Open.** Node.js has no call for a pipe's unread bytes (`FIONREAD`), so the fix of `listen` needs a native module.

**Rejected, without an attempt.** Holding all acks until a last write has succeeded lets a running chat's messages expire, and that write proves no read either.
Reopening the pipe through /proc to look for unread bytes takes them from its reader.

**Test.** tests/known_bugs/retries/chat_acks_unread_pipe.py, which is expected to fail.
