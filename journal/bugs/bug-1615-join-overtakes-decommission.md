# 1615: A join overtook a decommission on the way to its primary, and was undone

**Found by.** A tester, which was a model.

**How it showed.** Without a fault, 16 of 960 joins that directly followed the answer to a decommission were acknowledged and then undone.

**Cause.** The fix of [1609](bug-1609-decommission-undoes-join.md) used only the primary's directory.

**Fix.** A call that can add a peer names the last removal in its caller's directory, and a primary with an older directory has it repeated. A node answers a decommission once its own directory has it, or after 2 s.

**Cost.** It needs protocol version 6. A decommission's answer can take one directory update longer. By reading, a join through another node can still overtake it, if neither that node nor the primary has the update yet.

**Test.** `join_waits_for_the_decommission_that_its_caller_knows_of` in crates/shard/tests/host/memberships.rs, and `test_join_that_directly_follows_a_decommission_is_kept` in tests/access_control/test_removed_peers.py.
