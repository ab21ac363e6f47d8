# 1442: A rehearsal's node that restarts with the live secret takes over a single node

**Found by** a tester, a model, on real nodes, as the rest of [1439](bug-1439-restored-node-with-old-secret.md).

**How it showed.** The node became the leader of a live cluster of one node, and overwrote its shards. Clusters of three kept their messages.

**Cause,** by reading: Only the first start compares the secret with `successor.id`.

**Fix.** A restore also writes the final ID of the backup's cluster to `predecessor.id`, which stays. Every start refuses a secret that names that ID or no successor. A further successor and a rotated secret name another ID.

**Test.** `test_rehearsal_node_that_restarts_with_the_live_secret_leaves_the_live_messages` in tests/durability/test_rehearsed_restores.py.

**Cost.** A restored node also refuses a rotated secret that lacks the required prefix. Directories that 0.5.0 has restored, and successors from disks, have no such file.
