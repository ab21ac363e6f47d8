# 1027: After a restart of all nodes, every peer downloads the whole directory

- **Found by** a model, with [counters on a tenth of the fleet](../tenth-0.6.0.md#what-the-traffic-of-a-restart-is). It is a cause of 1001.
- **How it showed:** For about 25 s, the peers exchanged 17,000 to 36,000 chunks of snapshots a second, in up to 700,000 datagrams. That is as many datagrams as the full load has, and almost no send succeeded.
- **Cause:** A peer stores its directory up to 60 s late, and kept the deltas for others only in memory. After a restart of all, nobody had the deltas between a stored version and the controllers' version. So one change since a peer's last save cost it a snapshot, of 1.2 MB for 15,000 peers.
- **Fix:** Whoever stores a directory of several chunks stores its last deltas with it: the controllers in their state, and a node in `directory.log`, also when it rewrites that file. They are the history of the next process. The limits of that history now grow with the peers, so that the deltas of a restart of 150,000 fit.
- **Rejected, on paper:** The controllers' log alone has no deltas just after a checkpoint. Saving at every version does not survive a power loss. A snapshot that omits the records that its client has is as large as a whole one once most peers have restarted.
- **What remains:** Every peer must still learn every new exchange key, which is 36 bytes against about 80 in a snapshot. That also grows with the square of the peers. A peer that has just installed a snapshot has no deltas for its subtree.
- **Why the simulator missed it:** Its peers share a cache that keeps the deltas, and it stores a directory when the process ends. `fleet recovery --stale-directories` now starts the peers from directories of different ages, without that cache.
- **Tests:** `test_restart_of_all_nodes_downloads_no_snapshot` in tests/availability/test_many_shards.py, `restart_of_all_peers_with_stale_directories_needs_no_snapshot` in testing/sim/tests/fleet.rs, and one of the file in crates/node/src/directory_file.rs.
- **Cost:** Up to 16,384 changes in a controller's memory, checkpoints and backups. In a burst, each of 150,000 peers keeps up to 7 MB of deltas for 120 s instead of 4 MB for 30 s.
