# The black-box test expected three hosts to start without a controller's log

## Problem

CI refused 9b7fa520 because `test_small_cluster_that_drops_sealed_rows_keeps_every_promise[3]` failed. After a bit flip in every storage file and a restart, the schedule killed all six nodes and emptied the disk of `node-0`. The controllers never had a leader again.

## Cause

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

## Options

| Option | Result |
|---|---|
| Start from two of three logs | Rejected. It loses a committed entry if one of the two was rolled back |
| Two controllers on each of three hosts | Not built. It helps only clusters with six storage nodes, and nothing promises it |
| Never stop all nodes of three hosts for a disk fault | Rejected. It would no longer check the shards in that case |
| **Run the operator's command, in exactly the documented case** | Built |

## Decision

The faults, the seed, the limits and the checks are unchanged. The schedule runs `listcast cluster recover` only if there are three hosts, it has stopped all nodes, all three controllers answer, and only the damaged node lacks its log. The command must succeed without `--accept-data-loss`, and every promise is checked across it.
