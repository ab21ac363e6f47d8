# Bug 157: A lost history keeps serving if the recovered nodes have moved

**Found by.** A model that fixed [bug 144](bug-144-absent-majority-resumes-lost-history.md), of which this is a remainder.

**How it shows.** One of five nodes is recovered on a new address. The other four start behind a partition. 20 s after its end, they have not rejoined.

**Cause.** Their leader pings only the recovered node's old address, and the recovered cluster no longer counts them as storage.

**Tried and undone.** Only the recovered side knows the other's addresses. So its controllers showed their own to the peers that they had dropped, which then asked the question of
[bug 158](bug-158-leader-contacts-rehearsed-restore.md) there. The lost history saved its last send 0.5 to 1.8 s after the partition's end, in five runs (measured).
That caused [bug 169](bug-169-moved-rehearsal-replaces-cluster.md), which is worse, and missed [bug 168](bug-168-lost-history-misses-recovered-nodes.md).

**No safe fix exists.** Compare two runs. In the first, four nodes are believed lost, the fifth is recovered elsewhere, and the four return. In the second, the four restart as the healthy cluster,
and the operator rehearses a recovery with the fifth disk. Disks, commands and messages are equal, and so they are with a backup in place of that disk.
Whatever ends the old history in the first run ends the healthy cluster in the second. Making it only refuse sends would let a rehearsal cause an outage, so that was not built.

**Fix.** The operator decides: see [successor clusters](../successor-clusters.md). Nodes that get the new secret save nothing, and join once they reach the successor.

**Test.** tests/durability/test_diverged_clusters.py.
