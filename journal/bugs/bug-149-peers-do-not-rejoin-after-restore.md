# Bug 149: After a restore, running peers stayed outside the cluster for minutes

**Found by.** A model that tested backup and restore.

**How it showed.** Five storage nodes got SIGTERM together, and all five exits committed. Of 26 members that had restarted since the backup, 6 to 9 were absent 60 s after the recovery, and ready.

**Cause.** The restored cluster does not know those processes, so they must find it. A peer asks for a newer directory when a primary or controller is silent, but their directories listed none.
Only the random search was left, in which eight peers of the whole cluster take part per round.

**Fix.** After 12 s without a live controller in its directory, a peer checks its reachability, and having nobody to ask counts as silence. It then behaves as after a crash of the storage nodes.

**Failed.** Starting the check at once. It sent traffic during each orderly restart, and `few_peers_of_a_large_cluster_search_for_its_leader` counted 59 to 81 pings, above its limit of 49.

**Cost.** During a long orderly outage, each peer asks another for its directory twice a second.

**Test.** `peer_without_a_live_controller_or_primary_becomes_isolated_and_asks_for_a_newer_directory` in crates/cluster.
