# The intermittent tests of 0.6.0

Three tests injected more than the [fault model](../docs/guarantees.md#fault-model) allows, in a part of their runs. Figures are measured at a load average of 100 to 170 on 32 cores, unless they say otherwise.

## Three hosts without a controller's log

CI refused 9b7fa520 because `test_small_cluster_that_drops_sealed_rows_keeps_every_promise[3]` failed. After a bit flip in every storage file and a restart, the schedule killed all six nodes and emptied the disk of `node-0`. The controllers never had a leader again.

The first guess was that the bit flip had damaged a second controller's log, which `status` hid. A scripted replay with six nodes on three hosts disproved that. It gave the same results with 9b7fa520 and with 0.5.0 (measured, one run per case and release):

| Emptied disk | Bit flip and restart | Wait before the kill | Result |
|---|---|--:|---|
| A controller's | No | 10 s | No leader |
| A controller's | Yes | 0 s and 10 s | No leader |
| Another node's | No | 10 s | Serves |
| Another node's | Yes | 0 s and 3 s | Serves |

Three hosts have three controllers. After a restart of all, they need all three logs, because one of two could have been rolled back. [The guarantees](../docs/guarantees.md#how-many-hosts-can-fail) say so: three hosts start by themselves without 0 nodes, and an empty disk counts as an absent node.
In each outage, `status` said `only 2 of 3 controllers answer with an intact log` and named the peer. `listcast cluster recover` ended it without `--accept-data-loss`, and all 2,000 messages were there. So the product kept its promises, and the test exceeded the fault model.

The seed is fixed, but a bit flip draws random numbers by the size of each file, so the later faults vary. All nodes are stopped for 30% of the emptied disks, and half of the nodes are controllers. So about 15% of the runs failed (calculated).

The run's other violations follow from the outage, in which no node was admitted:

- **Timeout.** The 26 calls were in flight at the kill, and the eight that the report lists are of the three clients with a session. Such a client repeats a call only after it has opened a session, which needs an admitted node.
- **Delivery and MembershipEvents.** Those listed are of one subscriber, and of the last second before the kill. The workload stalls a subscriber for 0.5 to 5 s at random, and this one could not subscribe again. The run's history was not kept, so the stall is an inference.

| Option | Result |
|---|---|
| Start from two of three logs | Rejected. It loses a committed entry if one of the two was rolled back |
| Two controllers on each of three hosts | Not built. It helps only clusters with six storage nodes, and nothing promises it |
| Never stop all nodes of three hosts for a disk fault | Rejected. It would no longer check the shards in that case |
| **Run the operator's command, in exactly the documented case** | Built |

The faults, the seed, the limits and the checks are unchanged. The schedule runs `listcast cluster recover` only if there are three hosts, it has stopped all nodes, all three controllers answer, and only the damaged node lacks its log. The command must succeed without `--accept-data-loss`, and every promise is checked across it.

## Two flipped bits in each copy of a block

The same test with two hosts failed 2 of 20 runs. In the one whose files were kept, the shard stayed unavailable because two sealed segments had no intact copy.

The fault `bit-rot` flips a bit in every file of every node, which the parity of each block corrects. So the schedule did not wait for a repair. It ended one round and began the next with that fault, 3.6 s apart, and the holders had not repaired all 73 segments by then. The parity showed two flips in the same block of both copies of both segments. That destroys every copy at once, which no promise covers.

| Option | Result |
|---|---|
| Wait until the cluster is healthy | Rejected. `status` knows no damage that nothing has read, and a log is read only at a start |
| Skip the files that still have a flip | Rejected. It would no longer damage several blocks of one file |
| **Keep 64 KiB from each flip that is still in the file** | Built. With `bit-rot` as the only fault for 80 s, a run failed before and passed after |

One of those flips was in the parity itself. A holder does not notice that, and its repair had copied the flip to the other host ([1212](bugs/bug-1212-damaged-parity-is-copied.md)).

## Full disks of 0.2.0 whose start frees nothing

`test_cluster_recovers_on_same_disks_once_its_member_acknowledges` failed in 1 to 2% of its runs, with no message delivered and no free block on either small disk.

The upgraded backups must log a snapshot of each shard and the first acks. Their only space is the rest of the log file, and the segments of 0.2.0's unfinished checkpoint, which the start deletes. Those had 65 KiB to 3.7 MiB on 24 disks, and under 256 KiB on four of them. We then left the two disks a chosen amount:

| Space on the two disks | Log | Recovered |
|---|---|--:|
| 0 and 0 | Grows by 256 KiB | 0 of 1, with the symptoms of CI's failure |
| 32 and 32 KiB | Grows by 256 KiB | 0 of 1 |
| 32 and 32 KiB | Grows by blocks ([1124](bugs/bug-1124-log-stops-before-last-blocks.md)) | 3 of 5 |
| 64 KiB, and 64 KiB or 0 | The same | 6 of 6 |
| 128 KiB, and 128 KiB or 0 | The same | 15 of 15 |

Without any space, no write quorum can store an ack. [Bug 302](bugs/bug-302-full-backups.md) states that limit, and the changelog says to add space. Punching holes into the unused part of the controllers' log would free about 250 KiB, but was not built: it would serve only this upgrade with its step left out.

So the test now enlarges one disk if neither frees 128 KiB, by the difference. A new test covers a start that frees nothing, and requires the recovery after the changelog's step.

## Two time limits that need spare CPU

Neither the tests nor the product were changed.

**`test_partial_partition_stalls_no_node_for_long[bridge]`** allows 3 s for a round of 720 sends. It passed 8 of 8 runs. In a shorter copy, the slowest of three rounds took 0.7 to 1.4 s in 11 runs. It took 2.4 s in the twelfth, in which the sends of all nodes paused together.
When three such clusters shared the same CPU time, a round took 0.4 to 2.2 s before the partition, and 9 of 24 runs exceeded 3 s in it. Four more failed without a result, for a reason that was not kept. The start of the partition also gets one or two live peers marked down in half of the runs, because the witnesses give up before they have found the bridge. Those runs were no slower than 1.5 s.

**`test_backlog_arrives_after_route_has_become_longer`** allows 40 s. It passed 17 of 17 runs. With three copies on two busy cores, the backlog took 6 to 42 s, and the slow runs stayed near the lane's least rate for 16 to 34 s. The one failure had that rate too.
[The backlog lane](backlog-lane.md) accepts a longer route at once only if its delay varies by less than 2 ms. The test's delay runs in Python, so a lack of CPU makes it vary, and the lane then takes it for a queue until its estimate has followed: 28 s for 80 ms (calculated). A real route with jitter has the same effect.
A tolerance in proportion to the rise was not built. It would have to exceed 10 ms here, which is what a real queue varies by.

## A retry after the expiry of its key

`test_client_libraries_see_every_promise_kept[absences]` failed once with `wrong unread count`. With a retention period of 1 s, a send was saved as sequence 23, and its retry 3.5 s later as 28, which the promises allow. The checker dated both by the first attempt, and so required 28 of an earlier read. It now dates only the sequence that this attempt returned.

## A refusal of a revoked token

`test_client_libraries_see_every_promise_kept[segments_devices_and_backups]` failed once with refusals that had no cause. They came within 0.2 s after the test had revoked the token of two connections.
A node closes such connections at its next check, within 250 ms, and a primary now refuses their operations before that. [Both are documented](../docs/reference/tokens.md), but the checker knew no cause for `unauthorized`.
Each call now records the token of its connection, and the refusal is legal only after the revocation of that token has begun.

## A leader without input on a machine that stalls

`test_unreachable_node_is_not_ready_and_refuses_at_once[leader-input]` allows 5 s for the sends of the other nodes. It failed 2 of 7 runs at a load average above 200, once with 9b7fa520. Neither the test nor the product was changed.

| Condition | Runs | Time of the sends, s |
|---|--:|--:|
| A load average of about 55 | 16 | 1.8 to 1.9 |
| All nodes and the test on one core with eight busy loops | 9 | 2.3 to 2.9 |
| Each node is stopped for 20 to 300 ms, about every 0.5 s | 30 | 2.2 to 7.1, and over 5 in 15 runs |

The election takes 1.6 s without stalls, and 2 to 3.4 s in the four slowest runs. Their other 3 to 4.5 s passed before the old leader was marked down.
In eight further runs, the new leader's log showed its [grace period](failure-detection-under-overload.md), which is 12 times the amount by which live peers answer later than 120 ms.
That rule keeps an overloaded cluster from marking its peers down. So the test needs a machine that stalls no process for much over 200 ms. That the two failures had this cause is an inference.

## The independent checks

Three testers (models) checked the changed tests of this entry and of the work on speed. They accepted all but these:

- The check of a history no longer requires a read to find the second sequence of a retry that has outlived its key. That is slightly weaker. Dating that sequence by the retry would be as strict, and is not built.
- The test of full disks is weaker for starts that free under 128 KiB, and the test of 1119 has the corrected formula's higher limit.
