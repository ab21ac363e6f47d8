# Bug 169: A rehearsed recovery on a new address replaced the healthy cluster

**Found by.** A model that attacked the fix of [bug 157](bug-157-moved-recovered-nodes-stay-apart.md), which caused it.

**How it showed.** A node had been down since before the cluster's last restart. Its directory was recovered on a new address behind a firewall. Once that was removed, the cluster lost 50 of 50 sends.

**Cause.** The recovered controllers contacted the peers that they had dropped. The fix's author knew this case, and wrongly accepted it as a cost.

**Fix.** That fix is undone.

**Cost.** Bug 157 is open again.

**Test.** `recovered_copy_does_not_contact_the_address_of_a_dropped_peer` in crates/cluster.
