# The independent check before and after the fleet's run

## Problem

Since [the previous check](rebuild-check.md), loss handling, failover, failure verdicts, the directory's spreading, dormant members, retention changes, scans of a shard,
the delivery path, drains and reports have changed. A model that wrote none of them checked the result twice: at a8d5a69, which the fleet ran, and at c1fc167, after the fixes below.

## Promises

| Promise of the design or of [the guarantees](../docs/guarantees.md) | Checked on real processes | Only in the simulator or a script |
|---|---|---|
| One order per group; an operation takes effect between its call and its answer | `OneOrder`, `RealTime`, `Denial`, `Permission` | |
| A saved send reaches every member exactly once, through power loss and lost disks | `Delivery`, `ExactlyOnce`, `Integrity`, `DurableAck` | |
| Send order is call order; an unknown send reaches all or none | `SendOrder`, `Delivery` | |
| Membership boundaries are exact; `joined` and `left` arrive in order | `Membership`, `MembershipEvents` | `long_absence`, decommissions |
| A refused call has no effect; every call ends; a retry takes effect once | `Refusal`, `Timeout`, `Idempotency` | |
| A gap only after a retention period without progress, or a purge | `Gap`; **purges are new** | Dormancy, changes of the retention, forced recovery |
| History, compact groups, conditional sends, shared subscriptions | `History`, `CompactState`, `Condition`, `ExactlyOnce` | Removals of keys, lists |
| Receipts; one winner of an admin replacement | **New:** `Receipts`, `Admins` | |
| The cluster heals by itself; a drained disk is not needed; 0.1.0's data opens whole | `Recovery`, `Process`, and the faults `upgrade` and (**new**) `drain` | Wall clock steps, forks |

Each new check has tests with planted violations.

## Findings

| Fault | Found by | Fixed in |
|---|---|---|
| **Data loss.** The drain of a storage peer without a role succeeded before the controllers had recorded it. They then moved a shard to it, and with one replica the deleted disk had the only copy | Lowered thresholds, 1 of 1,288 seeds | 340dbf6 |
| **Early expiry.** A message that was appended while commits stalled expired within 1.7 s of a retention of 2.0 s | Seeds 4969 and 11365 at 7ca7ae6, and already by its author | c1fc167 |
| A node with an empty disk and a new address never became a controller, so a dead member stayed | Lowered thresholds, 2 of 19,185 seeds. Both pass with the fix alone | b96cfad |
| Under load, 2 of 19 drains ended with an error in a healthy cluster, because an ack arrived after the exit was announced | The fault `drain`. All 54 drains of that seed now succeed | 59d22cf |
| A stored epoch or activation count of 2^64 - 1 overflowed in the controller | Fuzzing, after 2 minutes | dfce1c9 |
| Two fuzz targets did not compile, and none was written for the directory's snapshot rows | Building and reading them | a8d5a69, 7ca7ae6 |
| The script for `long_absence` after a longer retention never changed the retention | A surviving mutant | The script repeats the command |
| None of 20,000 seeds catches a snapshot that omits changed records | A surviving mutant | It names the unit test that does |

**Lowered thresholds.** The seeds have a few groups and peers, so they never run the code for large shards and fleets. A second simulator was built with debug assertions, and with
22 constants changed so that those paths run: partitions of 2 groups, scans of one partition every 10 ms, pages of 3 members, snapshot steps of 128 bytes, and relayed reports,
unacknowledged deltas and batched admissions from 5 peers on. It is not in the repository, and was not run on further seeds after the fixes. Making those constants part of a seed's configuration is the next step.

Wrong guesses, from reading: the reuse of a page's address during a restore, a scan that skips a group when its partition splits, and a check of the address that restarts with each delta.

## Runs

All black-box runs pass (measured). On six machines, each had loss of 1% to 20%, delay, duplication, reordering, partitions (also one-way), a slow disk, a pause,
flipped bits in the storage files of one machine, and power loss of one and of all machines. The clocks were at most 22 ms apart, by UDP round trips. `--clock-error` was 25 or 35 ms.

| Run | Commit | Nodes | Messages | Deliveries |
|---|---|--:|--:|--:|
| Six machines, upgrade from bfec22c with a backlog | de1ac84 | 12 | 93,861 | 1,038,671 |
| Six machines | a8d5a69 | 12 | 111,038 | 1,241,171 |
| Six machines, three sites | a8d5a69 | 36 | 36,106 | 1,164,236 |
| One machine, the fleet's executable: every fault, upgrade, short retention, backlog, 40 nodes, 50,000 names | a8d5a69 | 7 to 40 | 453,293 | 2,504,784 |
| Six machines, upgrade from bfec22c with a backlog | c1fc167 | 12 | 91,808 | 1,007,150 |
| Six machines, three sites | c1fc167 | 36 | 32,090 | 1,001,150 |
| One machine, the same six runs, with drains and 20,000 names | c1fc167 | 7 to 40 | 486,186 | 2,549,459 |

| Run | Commit | Result |
|---|---|---|
| Simulator, 102,750 fresh seeds | c1fc167 | 3 fail for lack of progress, and are [open](#open). A fourth was an error of the checker, fixed in ad66b07 |
| Controllers, 3,000 fresh seeds of each fault test | c1fc167 | All pass |
| Mutants | 7ca7ae6 and later | 84 of 86 caught, and the other two after the changes above |

Each of the 14 fuzz targets ran for 61 to 70 minutes of CPU time, with inputs of up to 400 bytes, and found nothing but the overflow.

| Targets | Minutes in all | Of those, at c1fc167 |
|---|--:|--:|
| `stored_rows` | 70 | 70 |
| `datagram`, `destination_set`, `segment_file`; `packet_payload`; `log_file`; `forward_frames` | 65; 64; 63; 62 | 48 to 50 |
| `stored_records` | 68 | 45 |
| `api_frames`, `member_messages`, `shard_messages`, `websocket`; `peer_frames` | 62; 61 | 30 |
| `directory` | 63 | 15 |

## Changed tests

Every replaced test of the product was compared with its predecessor. These demand less than before, the first three because the design has changed:

- At 1% loss, copies may leave 0.1% of the last hops lost, where acknowledgments left none.
- A multicast to all peers may take 6 hops instead of 5, and its header is bounded on average instead of for each frame. A relay that is behind forwards only once it has the version.
- A fleet's deltas leave every 2 s instead of 1 s, and a new primary notifies within 0.75 s instead of 0.5 s.
- After a drain, all shards are available within 5 ms instead of at once. Over 100 seeds, one is unavailable for up to 1.5 ms (simulated).
- The controllers' fault test counts a grown group as tolerant one entry later.

The simulator's checker excused any `admins_conflict` after any decommission. It now does so only if that peer was an expected admin.

## Open

`listcast-sim replay SEED` shows these at c1fc167.

| Seeds | Failure |
|---|---|
| 750015917 | A peer stays isolated for 120 s after the faults have ended. The three original storage nodes were decommissioned during and just after a partition. The cause was not analyzed |
| 770210906, 770291414 | Of four or five concurrent drains, one or two stay blocked, and say that too few storage hosts are left. It was an error of the simulator, whose replacement peers got only seeds that exit |

## Not covered

- Commits after c1fc167. Of those, 7fc693d adds a query to the controllers' protocol.
- The fleet ran a8d5a69, which has the first five faults above.
- The known bug that the guarantees then listed was not examined.
- No black-box run had more than 40 nodes, and none used the client libraries or the binary protocol.
- The conversion of 0.1.0's files, the records of `directory.log` and the commands' member lists have no fuzz target.
- The model check was not run. The changes to the API, the commands, the clients and the benchmark's tests were not read.
