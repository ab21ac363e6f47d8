# The last check of the promises for 0.6.0

A model that wrote none of the code checked **c7815ef6** on real processes, in about 20 minutes. All figures are measured, in one run unless stated. The machine had 32 cores and a load average of 40 to 325.

**Apart from the known issues, no run lost, repeated or reordered a saved message.** One small bug is new: [1579](#the-new-bug), by which an unsubscribed MQTT filter misses its retained value.

## Promises that are weaker than at 544b929d

This compares the brief, the guarantees, the reference and the guides with the list of promises of 0.5.0. The internals were read only in part. The promises of the brief have the same exceptions as before, and its scale is still missed: 99.973% of the sends at the peak are acknowledged, against 99.99%.

### The behavior has changed

| Stated or implied by 0.5.0 | Now |
|---|---|
| Devices resume their sessions after a restore | A session without `$listcast/gap` ends. Open exchanges at QoS 2 are void, so a publication may be saved twice |
| QoS 2 is exactly once | The retained messages of a new filter can be repeated |
| A filter gets nothing that is saved after its UNSUBACK | The same, but earlier messages can now follow the UNSUBACK |
| A new MQTT session is present after any packet | Only after one that follows the CONNACK. Packets before the CONNACK can be dropped |
| A user has any number of stored sessions, and an `iat` any lead | 1,024 per shard, and 60 s. Open deliveries and retained values have new limits too |
| Receipts list former members | They are refused up to a message that a removed peer or an ended device has missed |
| At a full disk, leaves continue | A leave of a long-absent member, a member list, a deletion of a message and reads of a group with leased keys can get `storage_full`. A returning member can wait |
| Only the excess over `max_bytes` is dropped | Up to a 64th of the limit more |
| An outage refuses no ack | Until 4,194,304 wait |
| The ack of a later event ends `long_absence` | Only without a `subscriber_id` |
| A lease ends about 3 s after its period | After a restore, it can wait for a retention period |
| A decommission is refused only if the peer is needed | Also while a shard with sealed segments is unavailable, if the peer has ever had storage |
| A lossless recovery gives no `long_absence` | With `--accept-data-loss`, every peer gets one |
| Restored disks on a minority, and restarts, skip no sequence | A copied directory, or one with another owner or mode, is no proof |
| A backup or a secret serves any restore | A destination takes one history, and a restore needs a new secret and the newest protocol version. A rotation in a successor needs a prefix |

### The text now admits an earlier limit

- **Gaps and sequences.** A gap after a forced recovery means only that something may have been missed. Old disks reuse sequences if they look like a restart, and a skip reads the wall clock.
- **Retries.** An operator's purge ends the keys of a deleted group.
- **Replicas.** The floor of three needs a write quorum of three.
- **Recoveries.** `cluster recover` refuses every loss only if no running node has an old disk. A successor repeats only some removals of another successor.
- **MQTT.** A PUBACK for an absent group saves nothing. A session skips deleted and oversized messages.
- **Workers and callers.** Nothing repeats only if the handlers end within 60 s, or 7 s at a stop. A bounded caller is refused after a pause of 1.5 s.
- **Memory.** The formula has six more items, among them 500 bytes per group, and a factor of 1.5.
- **Known issues.** The numbered ones have risen from 6 to 26 with a test. Twelve are wrong answers, against one.

The fleet's p99 at half load has risen from 160 to 246 ms, and its largest controller from 92 to 144 MiB. The targets for its p50 and p99 are now absolute instead of relative to the floor. The default executable, receipts among many former members and backups over damaged files have stronger promises.

## Recorded histories

**B** is `listcast-blackbox`, **H** is `tests/history`, and **R** is an earlier tester's recorder, which is not in the repository. Each run had 60 to 100 s of load.

| Run, seed | Faults | Deliveries to peers | To devices | Result |
|---|---|--:|--:|---|
| B 60201 | Kills, pauses, crash loops, a reboot, partitions, loss, a lease, backups, home sites | 183,629 | 13,130 | Pass |
| B 60202 | 11 upgrades from 0.5.0, 4 downgrades, the activation, kills, pauses, partitions | 197,331 | 12,595 | Pass |
| B 60203 | Empty, old and truncated disks, drains, kills, pauses, partitions; retention of 8 s | 220,259 | – | Pass |
| H 60101 | Process and network faults, 20 backups and a restore | 43,195 | 29,978 | Pass |
| H 60102 | The upgrade from 0.5.0 under network faults | 60,612 | – | Pass |
| H 60103 | Process and network faults, then a successor from a backup | 34,423 | – | Pass |
| H 60104 | Kills and crash loops in a cluster of three sites with a home site; the erasure of 21 payloads | 11,446 | 9,385 | Pass |
| R 60301 | Kills, pauses, partitions, loss, reordering, replacements, absences; workers | 27,284 | – | Pass, after one correction |
| R 60302 | Kills of some and all nodes, partitions; 12 devices | 5,582 | 34,245 | **1579**; the rest passes after that correction |

R took the removal that a deletion now appends for the end of a lease. Its corrected rule demands a deletion of that value by that sender. R then reported each of 12 planted anomalies.

### The new bug

**1579.** If a filter is unsubscribed while its retained value waits behind the group's backlog, it never gets that value, but gets the later messages. The manual says that the value precedes them. It needs no fault, and showed in 2 of 2 runs of a script, whose control passes. `continue_unsubscribe` in crates/edge drops the pending read. MQTT allows a server to drop it. In 0.5.0, that UNSUBACK waited for the window (1512).

R's rule failed for 5 of 123 filters. Four had no value before their UNSUBACK or next SUBSCRIBE, which fits 1579. The fifth was the rule's error: it took the older messages of an ended filter for values.

### Promises that no record reached

- **The brief:** relays without group state, the splitting of lists, the scale, churn, join bursts, and a real 24 hours. No run had over about 20 nodes.
- **Faults:** the loss of unsynced writes, clock steps, duplicated datagrams, slow, full and bit-flipped disks, quotas, overload, splits, a verified loss of a whole site, and the table of tolerated hosts.
- **Recoveries:** `cluster recover`, a forced recovery, a successor from disks, S3, and devices across a restore.
- **Retention:** late expiry, `--peer-expiry`, and a namespace's quota.
- **MQTT:** JWTs, kicks, delayed wills, TLS, WebSocket and the limits.
- **The rest:** the threat model, team tokens beyond one revocation, TLS, secret rotation, the embedded library, the other limits, alerts, the dashboard, deployments and speed.

## The reproductions

These scripts of the earlier bug hunts are not in the repository. Up to about 30 ran at once, in the second half on 11 cores. **No failure shows a new loss.** Five have no confirmed cause: the last four rows of the first table, and the last of the second.

### The bugs of 544b929d

Of 204 scripts, 180 hold and 23 fail. Of the 107 of priority 1, 100 hold. **That of 1410 did not end**, because it waits for 11 minutes.

| Scripts | Bugs | Verdict |
|--:|---|---|
| 6 | 1001, 1005, 1009, 1013, 1412, 1536 | Known issues. The control of 1005 failed too, at a load average of up to 325 |
| 3 | 1510, 1511 | Intended: a restored session gets `restored`, or ends. tests/mqtt/test_mqtt_restores.py passes |
| 4 | 1409, 1415, 1416 | Intended: the command is now refused. Their three tests in the repository pass |
| 1 | 1604 | Intended: those receipts are refused |
| 3 | 1709 | Intended: packages of 0.4.0 and earlier must be replaced with their node. With two packages of 0.3.0, the successor still gets `taken_over`. The repository's test passes |
| 2 | 1119, 1115 | They use the old formula for memory. 424 and 208 MiB are within the new one. The case of 1115 holds, but its control's set-up timed out |
| 1 | 1209 | Its set-up waits for a count of damaged copies, which the fix has probably changed. The repository's test passes |
| 1 | 1118 | Idle replicas kept 293 to 322 MiB after 4.8 million results, against the script's 144. The cluster had split into three shards, so the limit per shard may hold. **The formula for memory has no item for results.** Its control timed out. The repository's test of the limit passes |
| 1 | 1111 | In all four cases, the set-up failed after 1,270 to 1,622 of 1,800 groups. Probably the larger archived members fill its disks. With 1,000 groups, both cases with the trigger pass, but 15 MiB or more stayed free |
| 1 | 1530 | One PUBACK took over 5 s on the overloaded machine. A second run holds |

Bugs 1002 to 1004 have no script, and the scripts of bugs that were found after that list did not run.

### The bugs of 11f5469 and later hunts

All 225 scripts were started, and 191 hold: 76 of the 91 of priority 1.

| Scripts | Verdict |
|--:|---|
| 22 | Superseded before 0.5.0, and in [the same classes as then](last-review-0.5.0.md#the-reproductions): 11 lack a successor's secret, 2 take a pong for an answer, 1 has only itself as a seed, and 8 no longer apply. They were not adapted, so they tested nothing |
| 4 | **Did not run:** they read pages of the manual that have moved (two recipes of cursors, one of state, and the monitor's token) |
| 5 | **Did not run:** four of clock steps or slews need `faketime`, and one needs nginx |
| 2 | **Did not end** in 300 s: both of the embedded `shutdown`, which compile a program |
| 1 | `hot_group_starves_delivery`: in two runs, a `send --lines` exited with 4 under the flood, and its error was not kept. A third run holds, with all messages delivered |

## The upgrade and the restore, by the guides

Five storage nodes and three members of 0.5.0 had 4,806 messages and 112 sealed segments. Only the guides' commands were used, with signals in place of systemd.

| Step | Result |
|---|---|
| Restart one node at a time under load, and take one back to 0.5.0 and forth | All 624 sends succeed, the slowest in 0.1 s. The reader gets all 5,430 messages once and in order |
| Activate too early; then with one old member down | Refused, and names the old peers; succeeds |
| Start 0.5.0 after the activation | It exits with `has disk format version 6`, and the node works again with 0.6.0 |
| Continue the destination of 0.5.0 | The backup is incremental, and verifies |
| Restore the backup of 0.5.0 on three hosts, beside the original | Both serve. An existing secret file and the original's destination are refused |
| Move an absent member | It gets `long_absence`, all 4,806 messages, a `lost` gap per group, and the new messages |
| Move a member whose cursors are beyond the backup; retry a key | It gets the gaps and the new messages; the retry gets its first sequence |
| Restore in two parts, and join with only `identity.key` | All 4,806 messages arrive |

An earlier run had the same counts of messages received and expected, but its script compared payloads without decoding them.

## After the check

The fixes of 1219 and 1220 followed c7815ef6, and only their own tests and the test suite have run them. With them, 1,500 fresh seeds of the simulator passed, and the README's demo passed in a new clone. The formula for memory got an item for the results, from the figures of 1118 above.
