# 1027: After a restart of all nodes, every peer downloads the whole directory (open)

- **Found by** a model, with [counters on a tenth of the fleet](../tenth-0.6.0.md#what-the-traffic-of-a-restart-is). It is a cause of 1001.
- **How it showed:** For about 25 s, the peers exchanged 17,000 to 36,000 chunks of snapshots a second, in up to 700,000 datagrams. That is as many datagrams as the full load has, and almost no send succeeded.
- **Cause,** from the code: A peer stores its directory up to 60 s late, and keeps the deltas for others only in memory. After a restart of all, nobody has the deltas between a stored version and the controllers' version. So one change since a peer's last save costs it a snapshot, of 1.2 MB for 15,000 peers. The total grows with the square of the peers, to 1.8 TB for 150,000 (extrapolated).
- **Why it is open:** No fix was built. Loading the deltas of `directory.log` at the start is not enough. The controllers must also offer those that they replay from their log, and a peer that has installed a snapshot has no deltas for its subtree.
- **Test:** None. The simulator's peers share a directory cache that keeps the deltas, which is the likely reason why it missed this.
