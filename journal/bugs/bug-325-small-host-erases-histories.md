# 325: an added small host erased histories

**Found by** a model that tested the operator's procedures. A fourth host with too small a disk erased 61% of the histories on three disks that were 12% full.

**Cause.** Copies started until the small disk was full, and with four replicas every commit needs it. Like 321, 323, 324, 326, 328 and 330, this is one mistake: history was dropped by the *used bytes* of a disk,
which also count copies, dead rows and duplicates. Each earlier fix had excluded one of these.

**Fix** (`crates/replication/src/live_size.rs`). History gives way only to live data that the logs have added.

- Each host reports the live size of its copies, estimated from their replicated states, and its *base*: that size at its start, after it last gained or lost a copy, or when it was last below two thirds of the capacity.
  On a scarce disk, histories shrink until the live size is at the base or at two thirds, whichever is more. The median of 321 and the estimate of dead rows are gone.
  Each time that new data fills the disk nevertheless, the base falls by a 32nd of the capacity.
- If live data without recent copies takes seven eighths of most replicas, as after all quotas were lowered, the bases do not count. Sends would otherwise be refused before they could displace anything.
- A copy that every commit would need must leave a third of its disk free, or half of what the shard's other replicas have. So the small host takes only some shards, and stops no send.
- The estimate now includes names, admins and compact keys, because history would not give way to what it misses.

**Rejected.** Judging by the median replica refuses all sends for good on three unequal disks. Leaving a needed replica behind acknowledges sends with fewer copies.
Dropping as many bytes as the log has written erodes a history under traffic that is acknowledged at once (329).
At first every snapshot raised the base. A small needed disk that had missed the growth of a history then returned full, and refused all sends for good.

**Cost.** An ack is about 12 bytes longer. A disk that could hold all shards only by being over two thirds full, beside much larger ones, leaves some shards under-replicated unless their write quorum can do without it.
New data still displaces the history of the shards that a small needed disk has taken. If one needed disk is full for another reason than growth, such as a lowered quota, sends are refused and the history stays.
The base is not stored, so a restart cancels the drop that was due in its last seconds. Bugs 341 and 342 have changed both.

**Tests.** Those of `live_size.rs`, `small_disk_that_every_commit_would_need_costs_neither_the_history_nor_the_sends` and
`history_that_has_outgrown_an_absent_needed_disk_gives_way_after_its_return` in `testing/sim/tests/scripted/disks.rs`,
and `history_on_a_disk_that_has_become_smaller_gives_way_only_to_new_data` and `history_gives_way_to_groups_with_long_names` in `crates/shard/tests/host/quotas.rs`.
