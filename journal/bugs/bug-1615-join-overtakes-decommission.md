# 1615: A join overtook a decommission on the way to its primary, and was undone

**Found by.** A tester, which was a model.

**How it showed.** Without a fault, 16 of 960 joins that directly followed the answer to a decommission were acknowledged and then undone.

**Cause.** The fix of [1609](bug-1609-decommission-undoes-join.md) used only the primary's directory.

**Fix.** A call that can add a peer names the last removal in its caller's directory, and a primary with an older directory has it repeated. A node answers a decommission once every shard has reported the removal, or after 2 s. At first it waited only for its own directory, which left joins through other nodes.

**Cost.** It needs protocol version 6. A decommission's answer takes a status query and two directory updates longer, and 8 s while a shard is unavailable. It is then unknown instead of a success, although the controllers have committed it.

**Test.** `join_waits_for_the_decommission_that_its_caller_knows_of` in crates/shard/tests/host/memberships.rs, and three tests in tests/access_control/test_removed_peers.py.

## A primary that is cut off

At first, the answer after those 2 s was a success. A primary that was cut off from the controllers, with its backups, then acknowledged a later join, and undid it after the partition.
It cannot tell that join from one before the decommission, so either the join or the decommission must not succeed.

| Option | Result |
|---|---|
| A primary without controllers refuses joins | Healthy shards must serve through an outage of the controllers |
| The answer waits until every shard has removed the peer | A large shard delays its scan by seconds, and a full disk for good |
| After the 2 s, the node lists one group, in calls that only a primary with the decommission answers | Chosen. It needs no new message, and a slow removal still succeeds. Without an answer, the outcome is unknown |
