# Bug 249: Restored nodes exited if the retention had changed since the backup

**Found by.** A model that tested backup and restore.

**How it showed.** The cluster and the configuration file got a new retention after the backup. Every restored node exited once `cluster recover` had it admitted.

**Cause.** `settings.json` is restored with the old period, so the current file looked like an edit.

**Fix.** The record names the directory's last restore. After another one, a different retention is only a warning, as on a [new disk](bug-216-unchanged-configuration-stops-node.md).

**Second fix.** If no other peer runs, the restored nodes are admitted before `cluster recover`. So a record whose file was created after its last modification also counts as restored, for one start.
`cp -a`, `tar` and `rsync -a` leave such a file.

**Cost.** An edit of the retention, which has no effect, is not fatal at the first start after a forced recovery or a copy of the data directory.

**No fix exists for the rest.** After the rollback of a snapshot, the disks and files equal those of a stopped cluster whose configuration was edited, which must be an error.
The same holds for a copy that drops file times, and on a file system without creation times. So the manual includes the configuration in the backup.

**Final fix.** A restore starts a [successor cluster](../successor-clusters.md), whose nodes are admitted only after `cluster recover`. The first fix then always applies, and the second was deleted.
For nodes that start from images without any command, the record also has the ID of the [marker's chain](../sequence-skips.md), which changes at each start that may be a restore.
An edit is therefore only a warning at the first start after a reboot.

**Test.** `retention_that_a_restore_has_undone_is_no_edit` in crates/cli, and tests/availability/test_forced_recovery.py.
