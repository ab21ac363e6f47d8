# Records grow only into space that is counted

## Problem

A full disk keeps room for a second copy of the stored records, and a reserve. If the records grow beyond that, the checkpoint waits for space, the log cannot be truncated, and it takes the last byte. No purge can be logged then.
Tombstones (bug 1110) and restored members (bug 1111) grew the records without a check. The disks of a deadlock of 0.5.0 showed it (measured, three disks of 64 MiB):

| Trigger | Segments | Log | Waiting checkpoint | Free |
|---|---|---|---|---|
| Deletions | 46 MiB | 17 to 18 MiB | 10 MiB | 0 on each |
| Purges | 36 to 44 MiB | 9 to 28 MiB | 11 to 22 MiB | 12, 0 and 2 MiB |

## Options

| Option | Result |
|---|---|
| Only check the free space before these writes | Not enough, by calculation. Growth showed only after a checkpoint, and 3.5 MiB of log add twice 1.5 MiB of records, against half a reserve of 3.2 MiB |
| Keep room for the restore of all archived members | Not built. It would be 57 MB for the 1.8 million of the test, which undoes the archive |
| Restore only while the disk is within a slack of its capacity | Not built. A disk that another program has filled would deliver nothing to a returning peer |
| Let only purges into the last part of the log | Not built. Followers report their space a round trip late, and 4 MiB of entries may be in flight |
| **Count the growth at once, refuse what needs a whole group, defer the purge, and give single restores an overdraft** | Built |

## Decision

Each replica counts twice the estimated growth of its records since the last completed checkpoint. So the quorum's space includes it, also for creations and joins.

A purge is what frees the disk, so it restores nobody if there is no room. The hold then continues after the purged messages, as it does for members whose dormancy has ended.

The overdraft is a number of recipients in memory above that at which the disk was found full. A dropped or archived recipient makes room for another, so a mass expiry proceeds in parts.

## Removals of keys

The end of a membership cannot be refused, and its leased keys must be removed (bug 1126). A removal frees nothing while an absent member is owed it and its owner is owed the value.

| Option | Result |
|---|---|
| Only wait for free space | Not built. A disk that has nothing but those keys would keep them, and block their group |
| Only an overdraft that compactions renew | Not built. By calculation it stalls: a 128th of the disk, spread over all segments, makes none of them sparse enough for a compaction |
| Reserve all that a removal wrote | Not built. That is six times the key, and the leave would still overfill a disk that 0.5.0 has filled |
| **Keep the records from growing, reserve the entry and the row, and bound the rest by an overdraft** | Built |

A removal needs the overdraft only if the disk is over its capacity by more than the shard's reserve. A call's removal has no reserve, and may use half of the overdraft. It is renewed when the disk has free space.
While removals wait, the calls of their group no longer wait for them, so that a deletion, a purge or a leave can proceed. Reads and sends are refused, because they would see a part of the removals.

The shard's other entries without a call were checked by reading:

| Entries | Space |
|---|---|
| Ticks, progress, idleness and the rules' adoption | Only the log, or a fixed part of a record |
| Expiries, removals of peers, and the forgetting of callers, sessions, keys, names and notices | They free it. A notice replaces a recipient |
| Restores, and the archiving of former members | The overdraft, and a margin |
| The end of a device's session or membership | A device has no leased key. Its will is a send, which is checked |

## What is left

- A deadlock that 0.5.0 has left does not always end with the upgrade. In the second row, one disk has no free byte and only live data, and the replicas' logs differ by many MiB, so no write quorum can store anything. It needs more space. Three further upgrades of stopped clusters (measured): after deletions, the shard served at once, although its checkpoints still waited. After purges it stayed unavailable twice, once with 9 to 11 MiB free against a checkpoint of 10 MiB, and once with two disks at 0. By reading, the new primary needs a copy or a completed checkpoint on a write quorum, and both need a second copy of the records. [A later change](bugs/bug-1111-restored-members-fill-reserve.md#clusters-that-050-has-already-stopped) lets such a shard commit through its log alone.
- Listing a group's archived recipients scans the shard's whole archive. A burst of 1,800 purges beside 1.8 million of them still stalls the shard for seconds.
- A purge that must spare a deleted group's messages, and one before the activation of version 6, cannot be deferred for members. Without room it is refused.
- The overdraft starts again with each new primary.
- While a checkpoint waits for space that another program has taken, reads and refusals still fill the log.
