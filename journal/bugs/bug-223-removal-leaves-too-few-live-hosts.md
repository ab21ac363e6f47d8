# Bug 223: A removal left fewer live hosts than the floor

**Found by.** A model that tested the operator's tools.

**How it showed.** With seven replicas and three hosts down, the decommission of a live peer was accepted, and every shard stopped.

**Cause.** The check compared the hosts in any state with the smallest possible configuration, and never the live ones with the floor.

**Fix.** A removal that lowers the number of working hosts is refused if they would be below the floor that follows it. Drains use the same count.

**Cost.** One scan of the directory per removal of a live peer, which ends at the fifth working host.

**Test.** `live_peer_is_not_removed_if_fewer_live_hosts_than_the_floor_would_remain` in crates/controller.
