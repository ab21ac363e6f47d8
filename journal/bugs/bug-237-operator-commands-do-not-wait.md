# Bug 237: The operator's commands did not wait for a node that is down

**Found by.** A model that tested the operator's procedures.

**How it showed.** `peer list`, `peer decommission`, `cluster settings` and others exited with 3 at once while their node restarted, although the manual says that they wait until `--timeout`.
So did `cluster recover` on a restored directory without `operator.token`.

**Cause.** Commands that use HTTP connected once, and [bug 235](bug-235-recover-does-not-wait-for-its-node.md) added a wait to one of them. A directory without the token counted as one that no node has used.

**Fix.** A command that finds its node down repeats each attempt that had no effect, for as long as the client library would try to connect. That includes a refusal by the started node before its admission, which a first version of the fix missed.
A directory that belongs to a cluster counts as used.

**Cost.** With a stopped node, the error comes after `--timeout`.

**Test.** `operator_commands_retry_until_the_node_answers` in crates/cli.
