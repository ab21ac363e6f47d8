# 1612: A lease's expiry left a closed group without an admin

**Found by.** A tester, which was a model.

**How it showed.** The creator of a closed group expired and returned. Its join and its deletion got `forbidden`.

**Cause.** The removal of a peer ended its admin's role, even if it was the last.

**Fix.** A group's last admin keeps its role. A shard cannot tell an expiry from a decommission, so that holds for both. A revoked peer stays listed too, but cannot call.

**Cost.** It needs protocol version 6. An expired admin of a group with another one still loses its role, which keeps the lists of admins bounded.

**Test.** `last_admin_can_join_its_closed_group_after_a_decommission` in crates/shard/tests/host/memberships.rs.
