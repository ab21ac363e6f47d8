# 1439: A restored node started with the live cluster's secret

**Found by** a tester, a model, on real nodes.

**How it showed.** The node joined the live cluster, lost its restored shards, and stayed a second controller leader. A new member with it as the seed never became ready.

**Cause.** Only the secret named the successor, and nothing compared it with the restored directory.

**Fix.** The restore writes its ID to `successor.id`. The first start fails unless the secret has that ID, and then deletes the file. A lasting check would refuse a further successor, and the rotated secrets of 0.5.0.

**Test.** `test_restored_node_does_not_start_with_the_secret_of_the_live_cluster` in tests/durability/test_rehearsed_restores.py.

**Cost.** None.
