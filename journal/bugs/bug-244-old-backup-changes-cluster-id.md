# Bug 244: A restore of a backup of 0.1.0 changed `cluster_id`

**Found by.** A model that tested the upgrade and the restore.

**How it showed.** Running clients failed permanently at their next reconnect, and stored cursors were refused.

**Cause.** `cluster_id` includes the ID of the directory's first generation. 0.1.0 had none, so each conversion drew a new one.

**Fix.** The conversion adds a first generation for the time under 0.1.0, with a hash of the cluster's ID as its own, unless the founder was alone and could not serve.

**Cost.** A cluster that 11f5469 has converted keeps its random ID, which a backup of 0.1.0 does not hold. Restoring such a backup still changes it.
No restored disk can supply that ID, and accepting any ID would let cursors skip messages after an [early image](bug-110-founder-image-repeats-sequences.md). tests/upgrades/test_old_backups.py shows it.

**Test.** `every_conversion_of_a_backup_gives_the_same_cluster_id` in crates/cli.
