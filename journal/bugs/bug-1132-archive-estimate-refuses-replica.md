# 1132: A replaced disk of the same size got no replica of many archived members

**Found by** a tester, a model, on real nodes. Release 0.5.0 has it too.

**How it showed.** With 1.15 million archived members, disks of 64 MiB had 28 to 30 MiB free. A replaced one got no replica.

**Cause.** `estimate_stored_bytes` counted 64 bytes per archived member, and the primary requires that of the receiver.

**Fix.** It counts the pages' records with their exact size, and the second copy of those and of the locators, for which the receiver needs room. A page without a record counts 32 bytes, and 22 per member. The estimate is never higher than before.

| Estimate | A new disk of 64 MiB (measured, one to five runs each) |
|---|---|
| 64 bytes per member | Gets 0.8 million members, but neither 1.0 nor 1.15 million |
| The records once | Gets 1.15 million. Dropped, because by reading a smaller disk would accept records that it has no room to rewrite |
| **The records twice** | Gets 1.15, 1.2 and 1.25 million. With 1.15 million, one of 61 MiB gets the replica and takes sends, and those of 58 and 52 MiB refuse it |

**Cost.** None measured. The same estimate decides when a backup replaces a shard's chain, which can now be earlier.

**Limit.** Records need room for their second copy, so such a shard cannot fill much more than half of any disk. Former members, and members in very small pages, count as before.

**Test.** tests/large_groups/test_replaced_disk_with_archived_members.py.
