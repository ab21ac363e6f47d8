# Bug 204: After drains, one restart stopped the cluster

**Found by.** A model that tested the operator's tools, and one that tested replication.

**How it showed.** Two of five nodes were drained and deleted, as the manual says. One restart then left the controllers without a leader.

**Cause.** A drained peer stayed a storage host and a dead voter, because only a decommission lowered the floors.

**Fix.** Once its data is safe elsewhere, the node sends `FinishDrain`. The leader checks the remaining hosts again and commits `StopStorage`. The controllers
and the shards then drop the peer while it still runs, and the drain ends when none of them has it. Its next admission makes it a storage peer again.

**Cost.** Two more operator commands in the protocol, and under a second per drain. A drain needs a leader of the controllers until its end. No stored format
changes.

**Test.** `cluster_that_drains_have_shrunk_survives_a_restart` and `only_a_completed_drain_lowers_the_host_count_and_only_until_the_peer_returns` in
testing/sim.
