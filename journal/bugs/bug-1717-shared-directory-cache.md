# 1717: Nodes that share a `directory_cache` disturb each other

- **Found by** a tester (a model), whose script was lost. It was reproduced with two clusters in one process, which follow the guide and share a cache. No further node of the second cluster was admitted.
- **Cause:** A new node does not know the ID of its cluster, and took the newest directory of the cache, whichever cluster's it was. Its controllers then refused it, because their directory does not descend from that one. The cache also returned deltas by version alone.
- **Fix:** A node uses the partition of the cache that belongs to its secret's fingerprint. A partition ends with its last user.
- **Not chosen:** Without the offer, each of a benchmark's thousands of nodes would download a snapshot.
- **Test:** `nodes_of_two_clusters_share_a_directory_cache` in crates/node.
- **Cost:** After a rotation of the secret, a process holds two directories until all its nodes have restarted. Two clusters with the same secret still must not share a cache.
