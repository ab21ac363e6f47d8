# Bug 360: With three replicas, a restart left a quota full of copies

**Found by.** A model that attacked the fix of bug 351.

**How it showed.** Five hosts with `--replicas 3` were at 82% of their quotas, and one was stopped for 22 s. In half of the runs another host stayed full, and most sends were refused until the run ended. 11f5469 has it too.

**Causes and fixes.** The primaries' logs of their assignments showed five.

1. With a write quorum of all three replicas, no substitute kept its margin (bug 331). It now does while two other holders are live.
2. A move had to leave a third of the receiver free, even if the source was full. From a scarce disk, it now only has to leave the receiver a sixteenth of its capacity more than the source has, plus the size of the receiver's running copies.
   Each such move evens out the free space, so none is undone.
3. A receiver that refused one copy got a penalty, which cancelled the moves that it had accepted, and cost it its primary roles. A refusal now concerns only its shard.
4. Those penalties double, up to 30 minutes, also for moves that only balance the load. They start over when a peer becomes full.
5. If the target changed back while a primary was resigning as asked, the controllers took that for a stalled disk, and moved all replicas off its host. A resignation now says whether it was requested.

| Runs with refused sends (measured) | While the host is stopped | 75 s after its return |
|---|---|---|
| Before | 4 of 4 | 2 of 4 |
| After | 0 of 6 | 0 of 6 |

The fixes were not measured one by one.

**Cost.** One field each in a resignation and in a snapshot's first part. While a host of a shard with three replicas is down, the rows that would fit into its substitute's last sixteenth have two live copies.
A move may fill its receiver to over two thirds. If the host returns with an empty disk, the substitutes still complete their copies first: at 84%, sends were then refused for about 20 s (measured, one run).

**Tests.** `substitute_leaves_space_for_sends_also_if_every_commit_needs_it` and `full_replica_moves_to_a_disk_that_it_fills_to_over_two_thirds` in testing/sim/tests/scripted/disks.rs.
`refusal_of_one_copy_cancels_no_other_move_and_no_primary_role`, `peer_that_has_often_refused_a_copy_is_tried_again_soon_after_another_fills` and `resignation_for_an_earlier_target_marks_no_host_as_slow` in crates/controller/tests/cluster/placement.rs.
