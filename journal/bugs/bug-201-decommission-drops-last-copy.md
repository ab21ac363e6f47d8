# Bug 201: A decommission gave up the last copy of a backlog

**Found by.** A model that tested the operator's tools, and one that tested replication.

**How it showed.** The holders of a backlog stopped before their substitutes had copied it. `peer decommission` accepted them although `status` waited for them,
and they deleted their copies when they returned.

**Cause.** `check_other_copies` protected only the complete members, and a holder that is down becomes a former member at once. `release_if_unneeded` then
released any copy that the assignment did not name.

**Fix.** One rule for decommissions, revocations and drains: a member or former member is needed unless another live process of the configuration has a complete
copy, and the others can serve or recover. A primary releases no copy while the shard has no live complete member, and asks such copies for its missing rows. So
a holder that was replaced long ago still supplies what its successors have lost.

**Cost.** A holder that is gone can be decommissioned only once a copy is complete, or after `cluster recover --accept-data-loss`. No format changes.

**Test.** `former_member_with_the_last_copy_is_not_decommissioned` and `replaced_holder_supplies_the_backlog_after_its_successors_have_lost_it` in testing/sim.
