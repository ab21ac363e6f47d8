# Bug 241: A command failed while its node answered but was not admitted

**Found by.** A model that tested the operator's procedures.

**How it showed.** `peer list`, run right after a node's start, exited with 3 and "this peer is not admitted yet".

**Cause.** [Bug 237's fix](bug-237-operator-commands-do-not-wait.md) repeated a refusal only if the command had found its node down. On real processes, the procedures' other commands waited within the node.

**Fix.** A command also repeats a refusal as `unavailable` if `/healthz` has failed before the attempt. `status` still reports at once that the node is not ready.

**Cost.** One more request per command. With a node that stays unready, the error comes after `--timeout`.

**Test.** `operator_command_waits_for_the_admission_of_a_node_that_answers` in crates/cli.
