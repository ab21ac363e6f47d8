# Bug 235: `cluster recover` did not wait for a starting node

**Found by.** A model that tested the operator's procedures in random order.

**How it showed.** Run directly after the restored nodes were started, the command failed with "Connection refused", and the cluster stayed without a leader.

**Cause.** Commands that use HTTP connect once. Those that use the client library retry until `--timeout`.

**Fix.** The command waits for up to `--timeout` until the API accepts a connection. The other HTTP commands still fail at once.

**Cost.** With a stopped node, the error comes after `--timeout`.

**Test.** `recovery_waits_for_a_node_that_is_not_listening_yet` in crates/cli.
