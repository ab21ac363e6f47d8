# 1402: Two backups at once left none that could be restored

**Found by** a tester, a model, on real nodes.

**How it showed.** Two commands with `--keep 1` both exited with 0, and the one remaining backup lacked files.

**Cause.** Both took the same ID, and each deleted the other's files.

**Fix.** A command claims its ID, fails if a later backup has been completed, and deletes data files only while no later one has started. See [the options](../backup-destinations.md).

**Test.** `concurrent_and_killed_commands_leave_each_successful_backup_whole_or_a_later_one` in crates/backup runs 2,000 seeded interleavings. The simulator missed it because it runs one backup at a time.

**Cost.** One empty file and four more listings for each backup, and one listing for every eight deleted files.
