# 1122: A decommission that waited for space kept expired peers out

- **Found by** a tester (a model), with real nodes, as a regression of the fixes of 1111 and 1120.
- **Cause:** A decommission restores the peer's archived memberships in order to remove them, and a returned peer had taken the full disk's whole overdraft. A shard reports one version for all its removals, so the later ones waited too.
- **Fix:** Each scan of a removal may restore one batch of its peers' recipients beyond the overdraft. The next scan removes them, so at most two batches are in memory. Such a batch brings back no other member of a page.
- **Test:** `decommission_on_a_full_disk_ends_although_a_returned_peer_has_taken_the_overdraft` in crates/shard/tests/host/full_disks.rs, and `test_expired_peer_is_admitted_again` in tests/retention/test_blocked_decommissions.py.
- **Cost:** Up to 128 KiB more of a full disk's reserve per shard.
