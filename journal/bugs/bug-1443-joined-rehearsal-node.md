# 1443: A node that had joined a rehearsal stopped a single live node

**Found by** a tester, a model, on real nodes, as the rest of [1442](bug-1442-rehearsal-restarts-with-live-secret.md).

**How it showed.** That node restarted with the live secret and seed. A live cluster of one node then answered 503, also after its restart.

**Cause.** A cluster that has never had two controllers has no final ID, so the handshake cannot tell it from its successors. It gave up its log for the final ID of any peer, and only a restored directory refused its secret.

**Fix.** [Only the secret moves a node, and never back](../successor-secrets.md). Each directory that joins a successor gets `predecessor.id`, which every start and every `secret reload` checks. A log without a final ID ignores a successor's.

Before, `secret reload` also moved a restored node into the backup's cluster if that was a successor too.

**Test.** `test_node_that_has_joined_a_rehearsal_leaves_the_live_messages` and the four tests after it in tests/durability/test_rehearsed_restores.py.

**Cost.** One more file on each node of a successor, which is read at each save of the directory.
