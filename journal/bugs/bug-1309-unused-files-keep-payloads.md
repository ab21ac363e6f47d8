# 1309: Deleted payloads stay in `shards.damaged`, on former holders and on new replicas

**Found by.** Two testers, both models, on real nodes.

**How it showed.** 90 s after a deletion, the payload was in `shards.damaged/log-1`, in `sealed/` of a node with `--no-storage`, or in the rows of a new replica.

**Cause.** Nothing deleted the storage that was set aside. A primary ignored the reports of a peer without storage. A replica supplies dead rows until it has erased them, and a snapshot lists only the last 256 deletions.

**Fix.** A node with such files asks the controllers for the status, and deletes them once every shard is available and has a complete copy. A first fix looked only at the node's own replicas, so one without any kept the files. No code reads those files, and their segments were already deleted when space was short. The [removal check](../removal-check.md) made a former holder an ordinary one.

A replica of a shard with at least 256 deletions requests the erasure of the range of each batch of copied rows that may have a deleted message.

**Rejected.** One erasure of the whole shard at the snapshot: the rows arrive later, and repeating it until the holes are filled takes quadratic time. Erasing by key: half of the supplied rows can be dead. Deleting the old storage at the start: until a replica has caught up, nothing shows that another copy exists.

**Cost.** Such a replica writes the copied rows a second time. The files stay while any shard is unavailable.

**Test.** `test_deleted_payload_leaves_a_storage_that_was_set_aside` in tests/retention/test_deleted_messages.py, and `new_replica_erases_a_dead_row_whose_deletion_its_snapshot_does_not_list` in testing/sim/tests/scripted/erasure.rs, with a mutant. `test_deleted_payload_leaves_a_storage_that_was_set_aside_on_a_node_without_replicas` covers a node without replicas.
