# Bug 225: SIGTERM waited for the conversion from 0.1.0

**Found by.** A model that tested the operator's tools.

**How it showed.** A node that was converting 400 MB on a slow disk exited 65 s after SIGTERM.

**Cause.** The command waited for the signal only after the node had started.

**Fix.** A signal during the start ends the process at once, which the conversion tolerates as it does a crash.

**Cost.** The next start repeats the conversion.

**Test.** `sigterm_ends_a_start_that_waits_for_the_disk` in crates/cli.
