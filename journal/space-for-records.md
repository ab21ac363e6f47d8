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

## What is left

- A deadlock that 0.5.0 has left does not always end with the upgrade. In the second row, one disk has no free byte and only live data, and the replicas' logs differ by many MiB, so no write quorum can store anything. It needs more space. Three further upgrades of stopped clusters (measured): after deletions, the shard served at once, although its checkpoints still waited. After purges it stayed unavailable twice, once with 9 to 11 MiB free against a checkpoint of 10 MiB, and once with two disks at 0. By reading, the new primary needs a copy or a completed checkpoint on a write quorum, and both need a second copy of the records. [A later change](bugs/bug-1111-restored-members-fill-reserve.md#clusters-that-050-has-already-stopped) lets such a shard commit through its log alone.
- Listing a group's archived recipients scans the shard's whole archive. A burst of 1,800 purges beside 1.8 million of them still stalls the shard for seconds.
- A purge that must spare a deleted group's messages, and one before the activation of version 6, cannot be deferred for members. Without room it is refused.
- The overdraft starts again with each new primary.
- While a checkpoint waits for space that another program has taken, reads and refusals still fill the log.
