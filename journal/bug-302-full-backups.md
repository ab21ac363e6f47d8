# Backups with smaller disks filled up, and nothing committed again

**Found by** two models that tested the storage and the replicated core, with an offline member's backlog on disks of unequal size. No message was delivered, no ack or purge committed, and `status` was healthy.

**Cause.** Only the primary's disk decided whether a send was accepted, and full hosts hand over their primary roles. The backups appended into their reserve until no byte was free, and then no write quorum was left for the entries that free space.

**Fix** (`crates/replication/src/primary/space.rs`).

- Every ack and every answer to a probe has the backup's space, and a large change is announced to idle shards too. Sends, creations and joins are judged by the fullest replica that a write quorum needs.
- A full follower that the quorum does not need is paused before it receives new data. It still counts when the quorum is computed, so a shard of five replicas sheds one at most, and one of four or fewer none.
- A paused follower receives a snapshot when the shard has shrunk by an eighth, when the quorum needs it, or after 15 s to 5 min. That has no committed rows, and shows it which of its own are dead.
- A refusal for a group's share marks every replica with scarce space as full, so that the controllers move replicas to emptier hosts.
- A primary whose entries have not committed for 3 s, for whatever cause, reports that, and `status` counts its shard as unavailable. A primary that cannot reach the controllers cannot report it.

**Not fixed:** a cluster that the earlier code has already filled to the last byte does not recover on the same disks. Its backups have megabytes of rows only in their logs, need a snapshot, and have no room for the checkpoint that makes it durable.
With disks a quarter larger, three such clusters delivered everything and healed within seconds. Dropping committed rows from the full backups would make room, but would leave one copy of them. Moving the log into segments piece by piece
frees nothing, because the snapshot also brings the primary's uncommitted rows. Neither was built.

**Rejected:** refusing as soon as any replica is full, which is simpler, but lets one filled disk of five stop all sends. Letting a full follower follow the log and drop the rows needs a third kind of member in the commit rule.

**Cost.** An ack is about 12 bytes longer. With two small disks of five, or one of four or fewer, the small disk limits the shard until its replica has moved. A shard with a paused follower is under-replicated.

**Tests.** `shard_that_cannot_commit_counts_as_unavailable`, `sends_are_refused_before_the_backups_of_a_write_quorum_are_full` and `full_backup_that_no_quorum_needs_keeps_its_reserve_and_returns_after_the_acks` in `testing/sim/tests/scripted/disks.rs`.
