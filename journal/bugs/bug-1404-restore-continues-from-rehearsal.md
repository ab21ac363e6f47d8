# 1404: A restore continued from a rehearsal's disks

**Found by** a tester, a model, on real nodes.

**How it showed.** Nodes of an earlier restore of the same backup joined before a shard had served, and their longer logs replaced the backup's.

**Cause.** The era of the restored logs depended only on the manifest.

**Fix.** It also depends on the final ID that the secret names, which all parts share and no other restore has ([1406](bug-1406-repeated-restore-reuses-secret.md)).

**Test.** `test_restore_overwrites_disks_of_a_rehearsal_of_its_backup` in tests/durability/test_rehearsed_restores.py.

**Cost.** All parts of one restore need the same release.
