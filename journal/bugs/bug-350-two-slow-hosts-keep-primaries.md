# Bug 350: With two slow disks among five hosts, their shards stayed slow

**Found by.** A model that attacked the fix of [bug 335](bug-335-slow-backup-delays-sends.md).

**How it showed.** With 100 ms per write on two hosts, 10 of 32 groups still had a median send of up to 400 ms after a minute.

**Cause.** A primary compared the slowest replica only with the second slowest. The controllers also move the roles of only one slow host at a time ([failover](../failover.md)).

**Fix.** A primary compares its own syncs with the fastest replicas that the floor allows, as it does those of its followers. At its second report in a row, it resigns.
Its host then declines to be handed a primary role for 30 s, in which the successor suspends it.

**What failed.** The comparison alone left 4 of the groups slow. The controllers' limit stays, because it keeps an overloaded cluster from copying replicas in a loop.

**Cost.** One byte per ack. A handover after 3 s of slow syncs that the controllers have ignored.

**Test.** `slow_primary_and_slower_backup_both_leave_the_write_quorum` in testing/sim/tests/scripted/slow_disks.rs.
