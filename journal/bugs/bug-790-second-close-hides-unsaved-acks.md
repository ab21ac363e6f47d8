# Bug 790: A second `close` succeeded after the first had reported unsaved acks

**Found by.** A model that tested the client libraries.

**How it showed.** In Python and TypeScript, the retry of a `close` that had failed as unknown succeeded, although the closed client saves nothing.

**Cause.** The first call cleared the error. The Rust client keeps it.

**Fix.** Each `close` has the same result. The end of Python's `async with` does not repeat an error that `close` has raised.

**Cost.** A clean-up that closes the client again gets the error again.

**Test.** `each_close_reports_unsaved_acks` in both libraries.
