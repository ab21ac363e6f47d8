# Bug 224: Status tolerated the loss of a site during an outage

**Found by.** A model that tested the operator's tools.

**How it showed.** With all shards unavailable, `status` said that the cluster could lose any one site.

**Cause.** Only the sites of live processes could be critical, and a quorum without any had none.

**Fix.** If a quorum is missing already, every site with a storage peer is critical.

**Cost.** None.

**Test.** `no_site_can_be_lost_in_an_outage` in crates/controller.
