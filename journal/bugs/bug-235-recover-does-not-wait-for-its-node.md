# Bug 235: `cluster recover` did not wait for a starting node

**Found by.** A model that tested the operator's procedures in random order.

**How it showed.** Run directly after the restored nodes were started, the command failed with "Connection refused", and the cluster stayed without a leader.

**Cause.** Commands that use HTTP connect once. Those that use the client library retry until `--timeout`.

**Fix.** The command waits for up to `--timeout` until the API accepts a connection. [Bug 237](bug-237-operator-commands-do-not-wait.md) extends that to the other HTTP commands.

**Cost.** With a stopped node, the error comes after `--timeout`.

**Test.** `operator_commands_retry_until_the_node_answers` in crates/cli.
