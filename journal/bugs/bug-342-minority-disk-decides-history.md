# Bug 342: One disk erased histories needlessly, or refused sends for good beside them

**Found by.** A model that tested the fix of [bug 325](bug-325-small-host-erases-histories.md). Its description was lost, so another model reviewed that fix against the promise. The first three rows were measured on real processes, once each.

| Case | Before | After |
|---|---|---|
| One quota of three is lowered to 36 MiB, under 40 MiB of history | Every send is refused for good | Sends resume after 61 to 72 s, and 30 MiB stay |
| One disk of five has 16 MiB, and falls behind a history of 48 MiB. A large host is then decommissioned | 11 MiB stay, without any send | All stays, until sends have been refused for a minute |
| `--replicas 3` on five hosts, of which one has 16 MiB and the others are almost empty | 26 of 48 MiB stay | The replicas move, and all stays |
| A backup's disk limits an idle shard (simulated) | The excess is dropped twice | It is dropped once |

**Causes and fixes** (`crates/replication/src/primary/space.rs`).

1. Only growth was droppable, and a full disk cannot grow. A refusal is new data too: if the lasting space of the complete shard still has the shortage a minute later, the primary lowers the bases of the disks that cause it.
   That happens on their hosts, because the refused shard may have no history itself.
2. Growth on a paused follower stayed droppable, and counted once the disk was needed. A host whose live data exceeds its capacity now adds it to its base when a primary says that it commits without that host.
3. History gave way at three quarters, so the disk never counted as full, and no replica moved. A scarce minority beside a spare host now counts as full for 30 s, and its history stays until four fifths are used.
4. A drop was a lazy entry, which waits as long as the interval between two drops. It is now replicated at once, and no other follows until it has committed.

**Rejected.** Dropping at the first refusal: one restart with substitutes would erase history again (bug 330). Counting a scarce minority as full for as long as it is scarce would raise the critical alert wherever no host has room.

**Cost.** Three more messages between replicas. In the first two cases, sends are refused for a minute although history could give way. After that minute, a quota that was lowered by mistake on one needed host does erase history,
and so do the substitutes of a longer absence if they cause refusals. A small disk that every commit needs still limits the histories if there is no spare host. With two small disks among six hosts,
the shards now keep their history with four current replicas, where they had five replicas of a third of it.

**Test.** `history_gives_way_to_refused_sends_after_the_quota_of_one_needed_disk_is_lowered` (1 and 4), `growth_on_a_disk_that_no_commit_needed_drops_no_history_when_another_host_is_lost` and
`replica_on_a_small_disk_moves_to_a_spare_host_before_history_is_dropped` in testing/sim/tests/scripted/disks.rs.
