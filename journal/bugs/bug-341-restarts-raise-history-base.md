# Bugs 341 and 349: A restart forgot the base of the live size

**Found by.** Two models that tested the fix of [bug 325](bug-325-small-host-erases-histories.md).

**How it showed.** 341: eleven restarts under traffic raised a history from 70% to 87% of three quotas, where it should stay below 75%. 349: while a host was down and substitutes filled the other disks to 93%,
restarts of those hosts erased up to 20% of the history without any send.

**Cause.** A start took the present live size as the base, so growth that had yet to be dropped became permanent. It also forgot the copied bytes, so copies looked like a lowered quota.

**Fix.** Each checkpoint stores both in the manifest (`LiveRecord`). A start adds the growth of the replayed log under the stored capacity, so a lowered quota still drops nothing by itself.

**Rejected.** A file like `budget`. It is not atomic with the checkpoint that makes a copy durable, so after a crash the copy would count as growth.

**Cost.** About 25 bytes per manifest.

**Test.** `restarts_under_traffic_do_not_raise_the_size_to_which_history_shrinks` in crates/shard/tests/host/quotas.rs, and `copies_that_almost_fill_all_replicas_make_nothing_droppable` in crates/replication/src/live_size.rs.
