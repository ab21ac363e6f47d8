# 1410: A former storage node decommissioned a member that had moved, or made it exit

**Found by** a tester, a model, on real nodes.

**How it showed.** A member had expired once after the backup. When a former storage node joined the successor, the member exited with 78, or lost its groups if it had been down for ten minutes.

**Cause.** The successor repeated the expiry as an operator's decommission, and looked for the move only in the directory, which drops a peer after ten minutes.

**Fix.** A repeated decommission counts as an expiry, so its peer waits and joins again. The table of absences shows whether an unlisted peer has moved ([1405](bug-1405-restore-expires-leased-members.md)).

**Test.** `test_peer_that_has_expired_since_the_backup_joins_the_successor` in tests/durability/test_rehearsed_restores.py. `successor_spares_a_moved_peer_that_has_left_the_directory` in the simulator.

**Cost.** A peer that an operator has decommissioned in the predecessor joins without its groups if it gets the successor's secret, instead of exiting until the shards have removed it.
