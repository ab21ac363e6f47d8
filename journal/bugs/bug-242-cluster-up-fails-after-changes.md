# Bug 242: `cluster up` could not restart beside a further peer, or after a revocation

**Found by.** A model that tested the operator's tools.

**How it showed.** With a `--no-storage` node still running, the command printed nothing for 120 s and then killed its nodes. After `peer revoke` of one of them, it failed at once.

**Cause.** It used the tests' condition: every node becomes ready, and exactly those are live.

**Fix.** It reports a node that exits with 78 and continues without it, and accepts further live peers.

**Cost.** None.

**Test.** `cluster_up_restarts_without_a_revoked_node_and_beside_a_further_peer` in crates/cli.
