# Online backup and restore

[The manual](../docs/backup.md) has the use. This file has the reasons.

## Taking a backup

The command is the only stateful party. It reads through one storage node (`POST /v1/cluster/export`), and no node ever loads an S3 client or knows a destination.

1. For each shard, the primary opens a session, and sends the snapshot that it would send to a new replica, without rows. Its end waits until a barrier and the snapshot's index have committed, so a deposed primary gives none.
2. The command reads the rows that the destination lacks, and then the sealed segments from their holders.
3. It reads the controllers' state last, also behind a barrier. So that state knows every peer and every split that a shard names.
4. It checks that the shards cover each hash once, and writes the manifest.

A row never changes after its log index, and a segment never changes at all. So an earlier backup, an interrupted one, the attempt before a failover and the parent of a split shard are all the same thing: a set of regions that need not be read again.
A shard is copied afresh once its chunks are over twice its live rows, or over 64 of them are small.

| Question | Chosen | Rejected |
|---|---|---|
| How do segments stay until they are copied? | They need not. If one is gone, the command takes a later snapshot, which costs only the difference | Deferring `hold_release`: it needs a lease in the log that survives failovers and splits, and a dead backup holds disks for its length |
| How do rows stay? | The primary's compactions keep them while a session exists, for at most 30 s after its last request. It is in memory only | A later snapshot, as for segments: rows of a busy shard die faster than they are read |
| Primary or follower? | The primary, on the backlog lane | A follower cannot prove that it has every acknowledged entry without asking the primary |
| Who writes to the destination? | The command | Every node: faster for a large cluster, but each needs the credentials or the mount, and a coordinator in the controllers |
| One cut across shards? | No | The cluster promises no order between groups, and a cut needs a pause or a clock |

## Restoring

The restore is offline, and writes ordinary data directories. The controllers' state becomes that of a successor with one voter, in which the old peers are down and store nothing, and each shard has a configuration without members.
Such a shard adopts the copy that a node reports, if its log has the era that is derived from the manifest's hash. A disk of the predecessor, or of another backup, has another era. The sequences then skip as after [any restore](sequence-skips.md).

| Rejected | Why |
|---|---|
| Writing the old replicas' directories, then `cluster recover --accept-data-loss` | It could give up segments before their holders had reported, and waits 12 s |
| Deriving the new nodes' identities from the secret, so that part 1 can name them | Anyone with the secret could be those nodes |

A shard is identified by its hash range, as everywhere. A namespace with a home site has a range of its own, and keeps its site. While that site has no storage node, the ordinary placement applies.

## Wrong guesses

- A session was first named by an ID. A duplicated request would have skipped a part of the snapshot, so each answer now has a cursor that works once.
- A restored node that was also a target of its shard never reported its copy. A scripted test found that.
- The `lost` gap after a restore arrives as several events.
- `object_store` turns on TLS in `reqwest` for the whole workspace, after which the benchmark's plain HTTP clients failed without CA certificates. They now ask for none.
