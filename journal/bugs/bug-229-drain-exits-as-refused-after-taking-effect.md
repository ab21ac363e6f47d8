# Bug 229: `peer drain` reported a refusal for a drain that went on

**Found by.** A model that tested the operator's tools.

**How it showed.** The node was paused for 23 s during an accepted drain. The command exited with 3, and the drain later stopped the node.

**Cause.** The command returned the error of its status poll as the drain's. A failed read counts as refused.

**Fix.** A drain without an answer of its own has an unknown outcome, and the command exits with 4.

**Cost.** A node that accepts connections but is silent from the start also gives 4, although it has not received the drain.

**Test.** `drain_whose_node_stops_answering_has_an_unknown_outcome` in crates/cli/tests/operations.
