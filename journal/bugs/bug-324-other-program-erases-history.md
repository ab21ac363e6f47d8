# Bug 324: Another program on one disk erased the histories of all replicas

**Found by** a model that fixed 321, as its remainder. With three hosts, a file that kept one disk full for two minutes made every history vanish on all three.

**Cause.** Space that another program had held for one to two minutes counted as lost for good. The lasting capacity was then about what the storage used, however little that became, so the histories shrank to nothing.

**Fix** (`crates/storage/src/file/capacity.rs`). History gives way only to the storage's own data. The *budget*, by which data is dropped, is at least what other programs leave. They lower it only until two thirds of it are in use, which is not scarce,
and not at all while the disk is full. Beyond that, it shrinks by what the storage writes to its log, so a busy host adapts to a disk that has become smaller. The periods are gone.
The budget is in a file, because a start cannot tell whose data has filled a disk. Without the file, it is what other programs leave, or the whole disk if that is full.
A group's share limits its backlog by the present space, so the largest backlog is still refused first.

The shrinking by the log's writes was later removed (`bug-329-traffic-erodes-history.md`).

**Rejected:** a longer period, which only delays the loss. The size of the file system as the budget would let a history fill a disk that has always been shared, and never give way.

**Cost.** While another program keeps a needed disk full, sends are refused until it frees space, replicas move, or histories expire or are purged.

**Tests.** `other_program_causes_no_lasting_shortage_also_after_a_restart` in `crates/storage/src/file/tests/faults.rs`, and
`shortage_from_another_program_refuses_the_largest_backlog_first_and_keeps_the_history` in `crates/shard/tests/host/quotas.rs`.
