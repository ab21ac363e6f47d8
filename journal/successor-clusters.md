# A recovered cluster is a successor

## Problem

After `cluster recover --accept-data-loss`, a cluster kept its secret and its final ID, and its directory accepted every position below the restored version.
Any recovered copy therefore outranked the cluster that it was copied from. That was needed to bring running members back, and it caused a family of bugs:

- The nodes that a recovery had given up could resume the old history, and lost its sends when the sides met ([144](bugs/bug-144-absent-majority-resumes-lost-history.md)).
- Each attempt to make the sides meet sooner let a rehearsal replace a healthy cluster ([147](bugs/bug-147-rehearsal-undoes-healthy-cluster.md), [158](bugs/bug-158-leader-contacts-rehearsed-restore.md),
  [165](bugs/bug-165-rehearsal-on-absent-address-replaces-cluster.md), [169](bugs/bug-169-moved-rehearsal-replaces-cluster.md)). [157](bugs/bug-157-moved-recovered-nodes-stay-apart.md) shows that no node can tell the two cases apart.

So only the operator can say which peers belong to the recovered cluster.

## Options

All were compared by reading, and only the last was built.

| Option | Why not |
|---|---|
| The command generates a secret, and the nodes that take part switch to it | The restored nodes have then already run with the live cluster's secret. Secret files are often read-only |
| Require any secret that differs from the one in the directory | A backup from before a rotation, restored with the live secret, looks new |
| Only a new final ID | A peer with an empty disk has no ID, and would join whichever side answers first |
| An offline command that rewrites one controller's log, like etcd's `--force-new-cluster` | The operator has to find the best log. A stale one loses shard configurations and decommissions that another disk has |
| A random final ID at the command | A crash can leave one node with an ID that the repeated command does not choose, and that node is then foreign for good |
| **A secret that is marked as a successor's, and determines the final ID** | |

## Design

A node compares its log and its stored directory with the ID that its secret names. If they differ, they are a *predecessor's*: the directory is ignored, and the log can only
start the successor, through the existing recovery, which picks the best log. Nothing records that state, so each step can be repeated after a crash, and the old secret undoes it until the node has joined.

- **The shards' files stay where they are.** Setting them aside was proposed. But a disk that arrives late may have the only copy of a shard, and the rules for disks of another history already cover it.
  Giving a node the secret is the consent to overwrite it.
- **A secret can be used twice**, by two partitioned groups or for an older backup. The handshake therefore also compares the restored versions of two successors.
- **Shards are forced without a successor** while the controllers have lost nothing, so the loss of a few shards does not restart a fleet.
- **The old procedure is refused.** Restored nodes with the old secret recover by themselves, so the command would find nothing to do, and no member would get a gap.
  It fails unless it has given something up, or the controllers are still in the successor's first generation.
- **Every peer gets `long_absence`**, after a shard's loss too ([156](bugs/bug-156-fork-point-after-skip-hides-undone-join.md)). The stored mark of the last notice is compared with the directory's loss version.

Deleted: the command that restored a directory under a leader, the acceptance of undone positions, the `Undone` and `FindSuccessor` messages, the search for absent storage peers,
the check of pair keys after a restore, two branches of the admission, and the detection of copied settings ([249](bugs/bug-249-restore-stops-nodes-with-current-retention.md)).

## Costs and limits

- Every peer needs the new secret. `secret reload` moves a running one, so its subscribers stay connected.
- Both sides of 144 can still save sends, and nothing merges them. Each keeps its own until the operator moves its nodes.
- A notice makes an application list its groups, which scans every shard. In a large fleet, one forced shard therefore causes many scans. That was not measured.
- A copy has its original's `addresses.json` and tokens. In one test run, the command for a copy that was still starting reached the live node, which refused it because nothing was lost.
  The manual now omits that file from backups. Naming the data directory in the file, and checking that in the clients, was not tried.
- Copies on the originals' machine also share their markers, so the live cluster skipped sequences at its next restart until the black-box test gave the copies another `--runtime-dir`.
- The disks of a history that release 0.3.0 has undone are no longer overwritten. Such a peer is refused, and such a controller log stops the next start until its node is stopped.

## Tests

testing/sim/tests/scripted/successors.rs, and tests/durability/test_diverged_clusters.py with real nodes. Half of the random runs that lose a history resume the predecessor beside the successor.
The checker demands the notice. `recovery-model --histories` checks rule 16.
