# Online backup and restore

[The manual](../docs/guides/backup.md) has the use. This file has the reasons.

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

### A window, and resuming a snapshot

The command had one request per shard in flight, and read the state again after each failure ([a slow backup](last-check-0.5.0.md#a-slow-backup)). From protocol version 6 on, requests have ordinals, and the primary answers them in that order, one per flush.
A later attempt sends the digests of the records that it has, as a returning replica does, so any primary omits those.

| Simulated, with 100 ms of delay and small responses | One request | A window of up to 8 |
|---|--:|--:|
| 400 groups | 11.9 s | 3.2 s |
| 200 messages | 24.1 s | 5.9 s |

On real nodes with a round trip of 100 ms, three backups of 22 MiB took 3.4 to 7.8 s, against 13.1 to 19.5 s. At 4 Mbit/s, one took 58 s against 65 s.

With a new primary every 9.5 s, a backup of 19 s had not ended after eight changes. It now ends.

Larger responses were rejected, because the primary encodes each in one step. So was a fixed window: behind a slow link or `--max-rate`, its requests would queue until they time out. It grows only while answers take under a second.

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

## A stall that the tests found

In 6 of 64 restores on real processes (measured), a member never got the `lost` gap of one group, nor any later message. It had divided its backlog into parts, some of them within the gap.
The answer for such a part has no effect while earlier messages are missing, so the part was repeated. Repetitions went before new fetches, so the rest of an earlier, short answer was never requested.
Release 0.4.0 has the same code. With earlier ranges first, 42 of 42 restores passed.

## Measurements

`bench/backup.py target/release/listcast /dev/shm --preload-backlog 1GB --seal-size 32MiB`, without LTO, on 32 otherwise idle cores: 8 nodes, 5,000 sends a second, and three alternating phases of 8 s.

| `--max-rate` | p50 of sends, ms | p99, ms | p99 over that of the preceding phase without a backup |
|---|---|---|---|
| No backup | 2.8, 2.9, 3.0 | 4.9, 6.5, 7.7 | |
| 64 MiB | 3.0, 3.1, 3.8 | 6.9, 7.8, 9.5 | 1.42, 1.20, 1.23 |
| 0 | 3.1, 3.5, 5.5 | 7.3, 9.2, 15.1 | 1.50, 1.41, 1.97 |

So the default has a limit. Two further runs, with an unsealed backlog and with the destination on the nodes' disk, lost their latencies to a bug in the script. They copied only 37 to 73 MiB a second without a limit,
at a commit whose loaded nodes collected the answers every 25 ms. On a busy machine, with the destination on the nodes' disk and 500 sends a second, the p99 was about twice as high during a backup (50 to 96 ms against 102 to 117 ms).

The backup crate, `object_store` and their larger new dependencies take 35 of the 530 s of compiler time in a release build. An idle node had 3.8 MB of anonymous memory, against 3.7 MB at the start of the session (three runs).
