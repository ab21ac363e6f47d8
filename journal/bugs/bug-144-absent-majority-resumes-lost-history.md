# Bug 144: The nodes that a forced recovery has given up resume the lost history

**Found by.** A model, with simulator seed 45009819 on 05179552. Real processes confirmed it.

**How it shows.** Four of five storage nodes are killed, and the fifth is recovered with a new node and `--accept-data-loss`. Both stop, and the four start. They save five sends, which are all undone once the two are back.
Decommissioning the four changes nothing. Three restarted nodes of five have no read quorum, and save nothing. Neither do the four if a recovered node answers when they start.

**No fix exists while the sides are apart.** Compare two runs. In the first, all five nodes lose power, and four start again. The fault model demands that they serve. In the second, the fifth node was recovered in between, and is down again.
The four have the same disks and get the same messages in both runs, so they serve in the second too. Waiting for every node would let one lost disk stop the cluster.
The two histories cannot be merged afterwards: each has ordered its own sends and membership changes, and members may have been told that the old sequences are lost.
So the manual has the operator erase the absent nodes' disks.

**Test.** tests/durability/test_diverged_clusters.py. With `--control` it follows the manual, and no send is saved.

## Fixed: the lost history outlasted the separation

**Causes.**

- Shards commit without controllers. A controller that was told of the recovery gave up only its log, and its peer kept the old directory until a ping showed a newer one. In the seed, all three were told at 24.89 s, and saved a send at 25.17 s.
- Only controllers without a leader, and a sole voter, ask their seeds. Once each side had a leader and the other's peers marked down, nothing passed between them, and both saved sends without a time limit.

**Fix.** An admitted peer whose controller log is superseded fetches the directory from the node that said so. For the second cause, the leader pinged one seed that is no live peer in each ring round.
That caused [bug 147](bug-147-rehearsal-undoes-healthy-cluster.md), and was undone with its test. The figures below include it.

The last send that the lost history saved, after the recovered nodes were started (measured):

| The recovered nodes | Before | After |
|---|---|---|
| Start, with the absent nodes among their seeds | Up to 2.7 s, 3 runs | 0.01 to 0.03 s, 5 runs |
| Start, with only each other as seeds | Still saving at 35 s, 2 runs | 0.6 to 0.8 s, 8 runs |

**Rejected.** Restarting the process whose log is superseded. A decommissioned peer would then join again instead of exiting (by reading).

**Second fix.** In each ring round, the leader pings the address of one peer that still counts as storage, and has been absent since before the controllers' generation. The recovered node is such a peer,
because the operator recovers it while the others are stopped. A drained or decommissioned node is not, and neither is one that was admitted in the current generation.

**Limit.** That ping caused [bug 158](bug-158-leader-contacts-rehearsed-restore.md), whose fix restricts who answers it.
The sides stay apart if every recovered node has a new address, or if the absent nodes were only cut off and had admitted the recovered ones in their current generation.

**Test.** `leader_pings_the_address_of_a_storage_peer_that_is_absent_since_the_controllers_restarted` in crates/cluster. `resumed_lost_history_finds_the_recovered_cluster_after_a_partition` and
`resumed_lost_history_stops_once_its_controllers_learn_of_the_recovery` in testing/sim/tests/scripted/histories.rs.

## Replaced

[Successor clusters](../successor-clusters.md) replace both fixes and their tests. The sides no longer meet, so neither loses its sends.
