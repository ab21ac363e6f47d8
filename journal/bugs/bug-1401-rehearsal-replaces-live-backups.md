# 1401: A rehearsal replaced and deleted the live cluster's backups

**Found by** a tester, a model, on real nodes.

**How it showed.** A rehearsal that followed the guide's last step became the newest backup of the live destination, and `--keep` deleted the live ones.

**Cause.** A destination compared only the cluster ID, which a successor keeps.

**Fix.** A manifest has the restored version too, and a destination refuses another one before it writes anything. For a backup of 0.5.0, the version comes from its controllers' state.

**Test.** `test_destination_takes_only_one_history` in tests/durability/test_rehearsed_restores.py. `backup_of_each_release_is_restored` in crates/node covers 0.5.0.

**Cost.** A successor needs a new destination, so its first backup is a full one. The manifest has a new optional field.
