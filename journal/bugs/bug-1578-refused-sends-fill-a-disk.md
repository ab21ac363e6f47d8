# 1578: The records of dropped publications fill a disk at its limit

- **Found by** a tester (a model), with real nodes, as a regression of the fix of 1572. No release has it.
- **How it showed:** At the storage limit, about 350,000 keyed publications to absent groups took the reserve of a disk of 128 MiB. The shard then refused leaves and deletions.
- **Cause:** `RecordRefusedSend` was logged without a check of the space, and the estimate of a shard's records left the refusals out. No simulation has that many refusals on a full disk.
- **Fix:** A refusal is recorded only while the disk has the margin that archiving needs too: 256 MiB, or an eighth of a smaller capacity. The estimate counts each recorded refusal.
- **Test:** tests/mqtt/test_mqtt_full_disk.py.
- **Cost:** Within that margin, [1572](bug-1572-repetition-of-a-dropped-publication.md) is open. A transient refusal would keep the order there, but would close every connection that publishes to a full disk.
