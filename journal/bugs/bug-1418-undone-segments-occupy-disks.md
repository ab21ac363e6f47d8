# 1418: Undone segments occupied the former storage nodes' disks after a restore

**Found by** a tester, a model, on real nodes.

**How it showed.** Disks that had taken 50 MiB of messages took 20 MiB after the restore.

**Cause.** A copy of another history stayed in quarantine for seven retention periods.

**What failed.** A crowded holder's copies from before the restore were released at once. The disks still took 20 MiB, probably because a holder sheds only once a minute, and only above three quarters of its capacity.

**Fix.** A successor releases its predecessor's unlisted copies at the holder's report, once every listed segment of the shard has a confirmed copy. Until then, a [salvage](bug-902-recovery-across-a-rewrite.md) may need them. Afterwards no log can list them, because a node that joins a successor loses its replicas.

**Cost.** A second successor, from disks that never joined the first, finds no copies on the nodes that did.

**Test.** `test_former_storage_node_deletes_the_segments_that_a_restore_has_undone` in tests/durability/test_undone_histories.py.
