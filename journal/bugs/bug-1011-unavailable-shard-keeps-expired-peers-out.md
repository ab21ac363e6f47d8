# 1011: One unavailable shard kept every expired peer out of the cluster

- **Found by** a tester (a model), with real nodes. A peer whose lease had ended was refused for as long as any shard was down.
- **Cause:** The leader admitted it only after every shard had reported its removal from the groups. Otherwise a late shard would have served the old memberships, and then undone new ones.
- **Fix:** With protocol version 6, the leader admits it at once, and each shard decides for itself. Until its log has the removal, it asks the peer to repeat its calls, ignores its other messages, and sends it no message or status. The directory already lists the pending removals, so no format changes.
- **Rejected, by reading:**
  - Forgetting the removal once the available shards have reported it. A late shard then stops all calls to repeat its removals. On a full disk those need space that only calls can free.
  - Waiting for the available shards only. A late shard needs the same check anyway, and a shard that is blocked by a full disk would still keep the peer out.
- **Unchanged:** A peer that an operator has decommissioned is still refused until every shard has removed it. It exits with an error that says so.
- **Why the simulator missed it:** Its test demanded the refusal. That test now covers protocol version 5.
- **Tests:** `expired_peer_returns_during_the_outage_of_a_shard_without_its_old_membership` in testing/sim/tests/scripted/leases.rs, `returned_peer_cannot_use_a_membership_whose_removal_is_pending` in crates/shard/tests/host/memberships.rs, and `test_expired_peer_returns_despite_unavailable_shard` in tests/leases/test_leases.py.
- **Cost:** One comparison for each call and for each lookup of a member's process. While a removal is pending, a peer that was first admitted after it also costs a search of the pending removals.
