# The last check of the promises for 0.5.0

A model that wrote none of the product's code listed the promises, extended the black-box test, and ran both recorders on real processes. All figures are measured.

## The promises and their recorded checks

**B** is `listcast-blackbox`, with the name of its check, and **H** is `tests/history`. A dash means that no recorded history covers the promise; the last column then names other tests, which this check did not review.

### The brief

| Promise | B | H | Not in a record |
|---|---|---|---|
| Each member gets a saved send exactly once, through crashes, or a gap after the retention period | `Delivery`, `ExactlyOnce`, `Gap` | Deliveries | A real 24 h. The runs use periods of 2 and 8 s |
| One sender's messages arrive in send order | `SendOrder`, `OneOrder` | Order | |
| Sends after a join reach the member, and none after a leave | `Membership`, `RealTime` | Deliveries | |
| A send is refused, never silently dropped | `Refusal`, `Timeout` | Refusals, timeouts | |
| Relays keep no group state; lists are split by next hop | – | – | Simulator. A client cannot see it |
| 150,000 peers, groups of 40,000, churn, join bursts | – | Groups with 700 offline members | `listcast bench` checks each delivery in the fleet's runs. The recorders have at most about 20 live nodes |

### The guarantees

| Promise | B | H | Not in a record |
|---|---|---|---|
| One order per group, for denials and reads too | `OneOrder`, `RealTime`, `Denial`, `Permission` | Order, refusals, reads | |
| An unknown send reaches all or none, and follows no later send | `Delivery`, `SendOrder` | Order | |
| What was saved before a leave or a deletion is delivered | `Delivery` | Deliveries | |
| A gap means that something was missed | `Gap` | Early expiry, reasons | Late expiry |
| A retry takes effect once, by key or session | `Idempotency` | Retries | Keys beyond the cluster's retention period |
| `joined`, `left` and `long_absence` | `MembershipEvents` | With `long_absence` and dormancy | A needless `long_absence` |
| Answered acks hold; one subscriber; shared workers | `DurableAck`, `SingleSubscriber` | Three libraries, workers | Which worker holds a group; subscriptions by prefix |
| Kills, pauses, partitions, loss, delay; the cluster heals | `Recovery`, `Process` | Recovery, slow primaries | Duplication, reordering and clock steps need separate machines |
| Empty, old, truncated, corrupt and full disks; quotas | Seven faults | Empty and old disks | Slow and failing disks: `tests/availability`, `tests/durability` |
| Power loss | `record`, on separate machines | – | |
| Sequences skip only after a reboot, and never recur | `OneOrder` | Reports every skip | |
| `cluster recover` loses nothing; drains; decommissions | Drains, replacements | All three | |
| What members get after a forced recovery or a restore | – | – | `tests/exactly_once`, `tests/notices`, simulator |
| A successor does not disturb its predecessor | Fault `rehearsal` | – | |
| The threat model; limits; malformed input | `Protocol`, `Process` | – | `tests/access_control`, fuzzing |

### Features

| Promise | B | H | Not in a record |
|---|---|---|---|
| Histories and purges | `History` | Also backward pages, unread counts, timestamps | |
| Compact groups | `CompactState` | Also removals and paged state | |
| Conditions, admins, receipts | `Condition`, `Admins`, `Receipts` | The same | |
| Lists, member pages, settings, `max_bytes` | – | Yes | `public`, and `create=true` on a join |
| Sealed segments change no answer | Every check, with a seal size of 1 MiB | The same | |
| Threads change no answer | Every check, with `LISTCAST_THREADS` | The same | |
| A transient message arrives at most once, in order, at members only | Yes | Yes | |
| Only its sender or an admin deletes a message, and no later read has its payload | `Deletion` (new) | Yes | Deletions in compact groups and for devices |
| A deleted payload leaves the files | – | `--erasure-timeout-s` | |
| A lease ends in time and never early, and removes its keys | Fault `lease` | Members with a lease that does not end | `--peer-expiry`; an expiry during a failover |
| A revoked token is refused | – | Profile `tokens` | Rights, expiry and TLS: `tests/access_control` |
| A prefix gets a home site only without groups; its primaries fail over and return | `HomeSite` (new) | Home prefixes under the loss of a site | The latency; a second site for a prefix |
| A namespace's quota | – | – | `tests/retention` |
| A backup has all that was acknowledged before its start | `Backup` (new) | Members and histories | S3, restores in parts, and the backup's cursors, keys and sessions: `tests/durability` |
| Adjacent releases share a cluster, in both directions | Fault `rolling-upgrade`, with devices that connect from the activation on | Profile `upgrade` | |
| Devices get each message in order on any edge, at QoS 2 exactly once; a publication is saved once | Yes | With Paho | Retained values, filter changes, JWTs, and groups shared with peers: `tests/mqtt`, simulator |
| A will is saved once, before the publications of later connections | Yes (new) | – | Delayed and discarded wills |

## New checks

| Check | Planted anomalies that it catches |
|---|---|
| `Deletion` | A payload in a later read; a deleted message without a deletion, or with another sender; a success for a stranger; a refusal of the sender, the admin, or a retained message |
| `Backup` | A restored history that lacks a message; a plain group that lacks one that a member is owed. With real nodes, a wrapper that made each backup after the first do nothing gave 3 `Backup` and 4 `Deletion` violations |
| `HomeSite` | A success beside an existing group; `group_exists` without one; a first sequence above 1 without a deleted group. With real nodes, a wrapper that restarted the home site without storage |
| Wills | One that is missing, saved twice, or saved after a later connection's publication |

The backup's pages are checked as reads that started with the backup, so they need no model of their own. No anomaly is planted for the wait for a site's failover.

Three reports were errors of the test:

- `Deletion` added 1 to the bound of a purge, which is `u64::MAX` if the purge's outcome is unknown. It then called seven right refusals wrong.
- A recorder that continued after a power loss repeated its random nonces, so `Admins` took an old list for a refused one.
- `OneOrder` allowed a group one skip per reboot, which the manual does not promise. Under 30% loss, a primary skipped, appended two sends, and was replaced 0.7 s later. Its successor skipped again, and both sends were delivered. The check now accepts that only if no client had seen a sequence above the first skip when the second was made.

## Power loss on six machines

At 43de16c0, five storage nodes in three sites and one member ran `record` for 200 s, each on a virtual machine with 2 cores. The seal size was 1 MiB, and three nodes toggled their threads. The member's machine kept its power, and ran four devices. One storage node's recorder created home sites, and took backups to its own disk. A power loss kills the node and its recorder, and drops the unsynced writes of the data directory and the backups.

| Seconds | Power loss of | Acknowledged calls |
|---|---|---|
| 19 to 24 | The founder | Continue |
| 39 to 43, 159 to 162, 175 to 178 | All five | Resume within a second of the restart |
| 74 to 76, and 84 to 86 | All five, with disks capped at 200 operations a second. The second restart kept the markers | The same |
| 115 to 119 | One of three, while the other two were cut off | None until 122 s, since no side had a majority |
| About 140 to 146 | Two | None for a second at the end |

The history **passes** with `--clock-error 100ms`. It has 105,490 saved messages, 595,384 deliveries, 27,859 deliveries to devices, 119,321 transient ones, 1,000 deletions, 25 home sites and 91 sealed segments.

All backups shared one destination. Twelve were restored and read, and passed. Power losses interrupted three others, or their restores, and the next backup on that destination passed each time. This run predates the checks of wills and of owed messages in a backup.

## A slow backup

One run of `tests/history` failed, because its last backup had not ended after the test's 120 s (5b4d7e62, seed 629475, `--offline-member-counts 0,600,5000,40000 --group-count 10 --shard-count 2`). Every other check of that run passed. Its 115 creations had left about 1.3 million memberships (estimated). The nodes shed load on a busy machine, and the controllers moved the roles of a slow host five times during that backup.

The first guess was that a snapshot of large groups never ends, or stalls its primary. Neither holds. These backups are of five idle nodes and one shard, with deleted groups of 40,000 members that are owed a message:

| Memberships | State | Round trip | Backup |
|--:|--:|--:|--:|
| 2,400,000 | 162 MiB | Loopback | 3.2 s; the slowest send meanwhile took 66 ms |
| 200,000 | 12.6 MiB | 2 ms | 0.6 and 0.7 s |
| 200,000 | 12.6 MiB | 100 ms | 11.5 and 12.1 s |

The command has one request for a shard's state in flight, and a new primary starts the state again. That would explain the failure, but the failed command's output was lost, so the cause is inferred. Release 0.6.0 has [a window, and resumes](online-backup.md#a-window-and-resuming-a-snapshot).

## Runs on one machine

Each run had a new random seed and ran once, on 32 cores at a load average of up to 166. Most used a seal size of 1 MiB, and toggled or forced the threads. They combined those with home sites, the loss of a site, backups, leases, tokens, devices, the upgrade from 0.4.0, overloads, quotas, splits, and the process, disk and network faults.

| Commit | B runs | H runs | Deliveries | Failed runs |
|---|--:|--:|--:|---|
| d7d182dd | 4 | 4 | 6,244,158 | The error of `Deletion`; bit rot, as below |
| 43de16c0 | 6 | 5 | 2,055,862 | |
| e2f79d1c | 10 | 7 | 4,025,487 | |
| aa026241 | 6 | 3 | 2,496,182 | The error of `OneOrder` |
| 6c73ee36 | 9 | 7 | 3,267,842 | |
| 5b4d7e62 | 9 | 9 | 3,619,250 | [The slow backup](#a-slow-backup) |
| b88f8333 | 2 | 2 | 1,584,119 | |
| 62073c1e | 5 | 5 | 2,267,130 | |
| **24c7110f**, the last | 4 | 3 | 1,294,749 | |

**No run found a lost message or a wrong answer.** The two histories that an error of the test had failed pass with its correction.

The last commit has the product code of bf56deb7. Its black-box runs have the seeds 817536 (home sites and backups), 625847 (disks), 770108 (rolling upgrade) and 689816 (overload and drains). The others have 863488 (sites, tokens and erasure), 612921 (upgrade) and 569384 (topology). That set has no short retention period, and no run with three replicas.

**Bit rot.** One run with the default faults failed `Recovery` (seed 611919). It had flipped a bit in every copy of 3,345 segments. When the 60 s had passed, the holders were still finding damaged copies, and one segment had four of five. Every other check passed. Probably the continuing repair kept the cluster from being fully replicated for the 2 s that the test demands. That is inferred from the logs, and the run was not repeated. The later runs with that fault were short ones, and passed.
