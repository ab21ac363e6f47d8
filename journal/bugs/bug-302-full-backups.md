# Backups with smaller disks filled up, and nothing committed again

**Found by** two models that tested the storage and the replicated core, with an offline member's backlog on disks of unequal size. No message was delivered, no ack or purge committed, and `status` was healthy.

**Cause.** Only the primary's disk decided whether a send was accepted, and full hosts hand over their primary roles. The backups appended into their reserve until no byte was free, and then no write quorum was left for the entries that free space.

**Fix** (`crates/replication/src/primary/space.rs`).

- Every ack and every answer to a probe has the backup's space, and a large change is announced to idle shards too. Sends, creations and joins are judged by the fullest replica that a write quorum needs.
- A full follower that the quorum does not need is paused before it receives new data. It still counts when the quorum is computed, so a shard of five replicas sheds one at most, and one of four or fewer none.
- A paused follower receives a snapshot when the shard has shrunk by an eighth, when the quorum needs it, or after 15 s to 5 min. That has no committed rows, and shows it which of its own are dead.
- A refusal for a group's share marks every replica with scarce space as full, so that the controllers move replicas to emptier hosts.
- A primary whose entries have not committed for 3 s, for whatever cause, reports that, and `status` counts its shard as unavailable. A primary that cannot reach the controllers cannot report it.

**Rejected:** refusing as soon as any replica is full, which is simpler, but lets one filled disk of five stop all sends. Letting a full follower follow the log and drop the rows needs a third kind of member in the commit rule.

**Cost.** An ack is about 12 bytes longer. With two small disks of five, or one of four or fewer, the small disk limits the shard until its replica has moved. A shard with a paused follower is under-replicated.

**Tests.** `shard_that_cannot_commit_counts_as_unavailable`, `sends_are_refused_before_the_backups_of_a_write_quorum_are_full` and `full_backup_that_no_quorum_needs_keeps_its_reserve_and_returns_after_the_acks` in `testing/sim/tests/scripted/disks.rs`.

## Clusters that 11f5469 has already deadlocked

The fix above left about half of them deadlocked. Each full backup has some 9 MiB of rows only in its log, and its start frees 0 to 3 MiB, the segments of its unfinished checkpoint. The primary has
several MiB of sends that never committed. They fit neither the backup's log nor, after a snapshot, the checkpoint that makes it durable.

**Fix.** A full backup needs room only for the changed records of the state and for the acks.

- A follower beyond its capacity that lacks over 32 KiB of the earlier release's entries receives a snapshot without their rows. They become a hole, and it keeps every row that it has.
- On a full disk whose last checkpoint is the earlier release's, a snapshot becomes durable as one record of the write-ahead log. That has the records that differ, and a digest of the whole state, which a replay verifies. The acks then commit, compactions drop the dead segments, and the checkpoint fits.
- A primary on such a disk resigns to the best log instead of appending its suffix.
- While too few followers receive the log, sends are judged by those that receive a snapshot. Before, the primary with the large disk accepted more of them.

**Rejected.** Dropping committed rows from the full backups leaves one copy of confirmed data. Moving the log into segments piece by piece frees nothing. Cutting the primary's log back to a write quorum's
cannot tell an uncommitted entry from one that a rolled-back disk has lost. Logging the whole state was built first, and left a cluster with 40,000 groups deadlocked.

**Cost.** The sends that had ended as unknown commit with their rows on fewer disks than a write quorum until the holes are filled, so [their retries wait](bug-346-retry-acknowledged-with-one-copy.md). The shard counts as under-replicated
meanwhile. The log has a new kind of record. A backup that is merely over its quota writes such a snapshot twice.

**Limit.** The changed records and the first acks must fit into the rest of the backup's log file and the space that its start frees, and a shard's records into 32 MiB. No run has exceeded that. Otherwise the disk needs free space, as before.

**Tests.** `snapshot_on_a_disk_that_an_earlier_release_has_filled_is_durable_without_a_checkpoint_and_keeps_the_logged_rows` in `crates/replication/src/snapshot/tests.rs`, and
`tests/upgrades/test_full_disks.py`, which needs a build of 11f5469. That recovered in 12 of 12 runs with four sets of disk sizes, and in 0 of 3 without the fix. It also recovered in 3 of 3 runs with 40,000 to 100,000 more groups.
