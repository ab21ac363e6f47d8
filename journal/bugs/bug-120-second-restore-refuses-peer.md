# Bug 120: After a second restore of one backup, a stopped peer was refused

**Found by.** A model that tested the operator's tools.

**How it showed.** A peer ran between two restores of one backup. After the second, it was refused because the directory did not descend from its own.

**Cause.** Both restores added 2^24 to the backup's version, so the second did not supersede the first.

**Fix.** A restore takes its version from the [wall clock](bug-103-sequences-recur-after-recovery.md).

**Cost.** After a restore, versions and incarnations take 6 bytes instead of 4. With a clock that is behind, the peer is still refused until the command is repeated.

**Test.** `later_restore_of_one_backup_continues_above_the_earlier_one` in crates/directory.
