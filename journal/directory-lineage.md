# Refusing a directory that has forked

## Problem

The founder, started from its `init` image beside an empty node, formed a second cluster with the same ID and overwrote the peers that joined it.
More generally, two rolled-back disks defeat any quorum rule, and peers followed whatever had the higher version.

## Options

A hash in each delta links it to the one before. The hard part is a snapshot, which skips the chain.

| option | outcome |
|---|---|
| Keep every version's hash | 35 MB a day in the reference fleet (computed) |
| A Merkle log with consistency proofs | The prover needs the whole tree, and any peer serves snapshots |
| Hashes at exponentially spaced versions | A fork after the last common one passes |
| **List the controllers' generations** | Chosen. Within a generation no voter forgets, so a history forks only where one starts. 16 bytes per recovery; the last 1,024 are kept |

None of the others was built. A position is the final ID, a generation's random ID and a version.

## Decisions

- **A delta carries 3 bytes of its parent's hash.** With 4, ten seconds of 45 restarts a second no longer fit the 16 datagrams that a test allows. A foreign delta
  passes once in 16 million times; admission and snapshots compare 64 bits.
- **The final ID is separate from the ID of `init`.** The plan was to replace the cluster ID with the second voter. But clients bind their cursors to it, and
  shards can serve a few milliseconds before that change, or for years with `--replicas 1`.
- **A session's `cluster_id` includes the first generation's ID.** With the ID of `init` alone, all three clients reconnected to the founder's initial image and skipped
  2 of its 3 messages without an error (measured on real processes). The final ID would have failed the clients that connected before the second voter. The first generation's ID
  is random, exists before any client, and needs no new field. It does not identify an image taken between the first start and the second voter; clients would have to learn the final ID for that.
- **A recovery asks peers without storage for their versions.** They are in no backup, so they reveal one. The controllers then wait for an operator.
- **A restore skips 2²⁴ versions**, and as many epochs of each shard. A counter of restores was the first idea, but running peers would have had to accept a lower version, and
  incarnations would repeat, which duplicate detection relies on. With the jump they see a newer snapshot, and need no new code.

## Limits

A peer at or before a fork accepts either branch. A peer stores its position lazily, so after a crash it may be that far back.
