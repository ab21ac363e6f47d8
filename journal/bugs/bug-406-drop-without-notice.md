# Bug 406: A removed member got no message, gap, `left` or `long_absence`

**Found by.** A model that checked recorded histories, and one that reproduced the known bugs.

**How it showed.** A member was in the minority of a partition, or started during an outage, while the majority removed it and later dropped its membership. It
never got an event.

**Cause.** Shards kept no record of a drop. The member's node guessed it from a stored time at which it was caught up, and a stale directory made it advance
that time.

**Fix.** The entry that drops a membership records one notice for its peer (`state/notices.rs`). The primary repeats it to the live peer until the application
has acknowledged `long_absence`, and a decommission removes it. `flush_acks` and a close wait for that ack. A notice has the age of its drop, so one event
stands for all shards. The node reads `caught-up.time` once, for the drops of earlier releases, and gives a notice of its own if the time is old or unknown.

**Rejected.** Recording the notice when a tick drops a row. A locator has only 29 bits of the peer's hash.

**Cost.** A new record kind and entry, three new messages, and the file `absence.version`. A peer that never returns costs about 60 bytes of memory and 40 of
disk per replica (calculated) in each shard that has dropped one of its memberships. A split moves the record and does not copy it, so with 55,000 shards a peer
of 120 groups costs at most 120 records, or 36 KB of memory over five replicas. A live peer that does not acknowledge gets a frame from each such shard every 30
s. The event need not be the first of a subscription.

**Test.** `notice_is_repeated_through_restarts_until_its_last_drop_is_acknowledged` and `decommission_removes_the_notice` in
crates/shard/tests/host/absences.rs; the scripts in testing/sim/tests/scripted/absences.rs.

**Bound.** A model that attacked the fix filled a quota of 8 MiB for good with the records of 210,000 peers that never return. Once the disk is three quarters full,
or a shard has 262,144 records, those of peers that have left the directory are now folded into a Bloom filter of 32 KiB in the shard's header. A peer that the filter
matches gets the notice when it arrives, and then keeps a record that says so. No notice is lost; the cost is one needless notice for 2% of the peers at 20,000 folded
records, and for most at 300,000 (calculated). `notices_of_departed_peers_give_way_to_a_full_disk_and_still_arrive_once` shows it.
