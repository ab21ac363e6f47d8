# Bug 249: Restored nodes exited if the retention had changed since the backup (partly fixed)

**Found by.** A model that tested backup and restore.

**How it showed.** The cluster and the configuration file got a new retention after the backup. Every restored node exited once `cluster recover` had it admitted.

**Cause.** `settings.json` is restored with the old period, so the current file looked like an edit.

**Fix.** The record names the directory's last restore. After another one, a different retention is only a warning, as on a [new disk](bug-216-unchanged-configuration-stops-node.md).

**Cost.** An edit of the retention, which has no effect, is not fatal at the first start after a forced recovery.

**Still open.** If no other peer runs, the restored nodes are admitted before `cluster recover`. Their disks and files then equal those of a stopped cluster whose configuration was edited, which must be an error.
So the manual includes the configuration in the backup.

**Test.** `retention_that_a_restore_has_undone_is_no_edit` in crates/cli. tests/known_bugs/restore/restore_without_running_peer_stops_nodes.py is expected to fail.
