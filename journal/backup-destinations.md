# Sharing and trusting a backup's destination

## Problem

A backup that exited with 0 could not always be restored: beside [another command](bugs/bug-1402-concurrent-backups.md), and over [a damaged file](bugs/bug-1403-backup-over-damaged-file.md).
A destination is a directory, perhaps on a network file system, or any S3 server. A killed command must not block the next one.

## Concurrent commands

The options were compared by reading, and only the last was built.

| Option | Why not |
|---|---|
| `flock` | S3 has none, and some mounts keep it local to one machine |
| A lock file with a heartbeat | A killed command blocks the next for a timeout, and a paused one still writes after it |
| A conditional PUT for the ID | Some S3 servers ignore the condition, and in a directory it needs hard links |
| Each command deposes the earlier ones | A backup that takes longer than its schedule's interval may never end |
| **Write, and then list** | |

Of two commands that each write a file and then list the files, at least one sees the other. That gives three rules, which crates/backup/src/writers.rs states:
a unique and greatest ID, no success after a later backup has been completed, and no deletion of data once a later backup has started.
The earlier command fails only if a backup exists that has everything which it would have had.

One window remains. A command may be paused between its last listing and up to eight deletions, for as long as a later backup takes from start to end.
That backup is damaged if it needs one of those files, which none of the kept backups names. The next backup copies the file again, and `--verify` names it.
Closing the window needs names that never recur, and so a new format for segments and chunks.

## Damaged files

| Option | Why not |
|---|---|
| `--verify` marks a file for the next backup | A backup between the damage and the next verification still succeeds, and `--keep` deletes the intact ones |
| Checking a share of the files each time | The same, for the other files |
| Comparing the S3 server's checksums | They are those of the upload, and a directory has none |
| **Reading every reused file** | |

An incremental backup now reads its whole size from the destination, four files at a time, and still reads only the difference from the cluster. Its time was not measured.
