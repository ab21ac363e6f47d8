# 1425, 1426: A successor undid a home site, and its groups vanished

**Found by** a tester, a model, on real nodes. Its two scripts are lost, so the test follows the description.

**How it showed.** The groups of a namespace with a site were not found, and their names could be created again.

**Cause.** The controller log was from before the namespace, so the names hashed to other shards than those that had them.

**Fix.** The successor [takes the homes](../successor-inheritance.md) of a moving peer's directory, until its first shard has been activated.

**Test.** `test_successor_keeps_the_groups_of_later_home_sites` in tests/durability/test_successor_inheritance.py.

**Cost.** A new change of the directory in protocol version 6.

**1426.** Only a change of protocol version 6 can add a site without a peer. So a successor that lacks a home now activates that version, unless an older node runs in it. `test_successor_keeps_the_groups_of_later_home_sites_before_the_activation` shows that. The cost is that peers of 0.5.0 cannot join such a successor.

**A late storage peer.** Once a shard has served, or while a node of 0.5.0 runs, the homes cannot be replaced. The controllers then store the missing ones, and repeat their proposals in order whenever all shards have primaries. A proposal fails if the prefix has a name in another range, so it hides nothing. A home whose namespace was deleted gets one that is deleted again. `test_successor_takes_the_home_site_of_a_storage_peer_that_joins_late` and `test_successor_regains_the_groups_of_home_sites_after_its_shards_have_served` show that. The cost is a field in the controllers' state.

**Open as 1426.** Until that peer has joined, the groups are not found. If a client uses their prefix meanwhile, they stay unreachable: groups of the same names may exist by then, and one of the two would be lost. Waiting for all storage peers is not possible, because a successor is for peers that never return.
