# 1442: A rehearsal's node that restarts with the live secret takes over a single node (open)

**Found by** a tester, a model, on real nodes, as the rest of [1439](bug-1439-restored-node-with-old-secret.md).

**How it showed.** The node became the leader of a live cluster of one node, and overwrote its shards. Clusters of three kept their messages.

**Cause,** by reading: Only the first start compares the secret with `successor.id`.

**Not attempted,** for lack of time. The file could stay, with the fingerprint of the predecessor's secret. It must still admit a further successor and a rotated secret.

**Test.** An expected failure in tests/durability/test_rehearsed_restores.py.
