# Read errors made a replica store its backlog again and again

**Found by** a model that tested the fix of 301, which had caused it. With `EIO` on one of three hosts for 30 s, its segments grew from 39 to 270 MiB, sends were refused, and the histories were erased on all hosts.

**Cause.** Each unreadable block became a hole, which was filled into a new segment. That was unreadable too, and so became a hole. No compaction could remove the earlier copies.

**Fix.** After a read error, the storage reads the newest and the oldest segment of each table. If all of them fail, the device is failing rather than a sector, and it repeats that probe every 2 s.
Meanwhile the replica stores no rows for its holes. It keeps asking for them, so that rows which no replica can read are still reported. The fix of 321 keeps such growth on one replica from erasing a history.

**Cost.** While its reads fail, a host discards up to 1 MiB of responses per shard every 2 s. A device that fails only some reads can still store rows more than once.

**Test.** `replica_whose_reads_fail_does_not_store_its_rows_again` in `testing/sim/tests/scripted/disks.rs`.
