# Bug 725: A command that started during its node's restart ignored `--timeout`

**Found by.** A model that tested the leads of earlier tests.

**How it showed.** `send --timeout 30s` exited with 3 after 1 s.

**Cause.** The first connection had a fixed timeout.

**Fix.** It has `--timeout`, unless the data directory has no token file, which means that the path is probably wrong.

**Cost.** A command fails after 10 s instead of 1 s if its node stays down. The operator's commands that use HTTP still make one attempt.

**Test.** `command_waits_for_a_node_that_restarts` in crates/cli.
