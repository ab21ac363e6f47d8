# 1450: A rotation to the secret of another successor stopped the cluster

**Found by** a tester, a model, on real nodes.

**How it showed.** A cluster that had never been restored took the prefix that a rehearsal had demanded. Step 2 moved every node to that successor, and all sends failed until the files were swapped back.

**Cause.** Only a successor checked the prefix of the accepted secret.

**Fix.** No step of a rotation may have a secret that names another cluster than the node's directory.

**Test.** `test_original_cluster_refuses_a_rotation_to_the_secret_of_a_successor` in tests/durability/test_rehearsed_restores.py.

**Cost.** None. A start in step 2 still takes that secret for a move, which the old one withdraws.
