# 1615: A join overtook a decommission on the way to its primary, and was undone

**Found by.** A tester, which was a model.

**How it showed.** Without a fault, 16 of 960 joins that directly followed the answer to a decommission were acknowledged and then undone.

**Cause.** The fix of [1609](bug-1609-decommission-undoes-join.md) used only the primary's directory.

**Fix.** A call that can add a peer names the last removal in its caller's directory, and a primary with an older directory has it repeated. A node answers a decommission once every shard has reported the removal, or after 2 s. At first it waited only for its own directory, which left joins through other nodes.

**Cost.** It needs protocol version 6. A decommission's answer takes a status query and two directory updates longer, and 2 s while a shard is unavailable. It cannot wait for such a shard, because recoveries decommission dead peers. So a join is still undone if both its node and a serving primary lack the update after those 2 s.

**Test.** `join_waits_for_the_decommission_that_its_caller_knows_of` in crates/shard/tests/host/memberships.rs, and two tests in tests/access_control/test_removed_peers.py.
