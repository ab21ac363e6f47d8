# 1425, 1426: A successor undid a home site, and its groups vanished

**Found by** a tester, a model, on real nodes. Its two scripts are lost, so the test follows the description.

**How it showed.** The groups of a namespace with a site were not found, and their names could be created again.

**Cause.** The controller log was from before the namespace, so the names hashed to other shards than those that had them.

**Fix.** The successor [takes the homes](../successor-inheritance.md) of a moving peer's directory, until its first shard has been activated.

**Test.** `test_successor_keeps_the_groups_of_later_home_sites` in tests/durability/test_successor_inheritance.py.

**Cost.** A new change of the directory in protocol version 6.

**1426.** Only a change of protocol version 6 can add a site without a peer. So a successor that lacks a home now activates that version, unless an older node runs in it. `test_successor_keeps_the_groups_of_later_home_sites_before_the_activation` shows that. The cost is that peers of 0.5.0 cannot join such a successor.

**Open as 1426.** If only outdated nodes start the successor and serve, a node that joins later brings no home back. Groups of the same names may exist by then, and one of the two would be lost.
