# An independent check of the changes after 76316de

## Method

The product and test changes from 76316de to dbdbb70 were read by someone who had not written them. That reader wrote the three fixes
745696c, fccccac and afd6d42, and is no independent check of those.

| promise | checked by |
|---|---|
| A saved send reaches each member exactly once, through kills, full restarts, and empty or old disks | black-box runs, simulator, model check |
| Send order is call order; one order explains all results, denials included; membership boundaries are exact | black-box runs, simulator |
| A refused call has no effect; a retry takes effect once; a call ends within its timeout | the same |
| A gap notice comes only after expiry or an ack; a confirmed ack holds; a full disk drops nothing | the same |
| The cluster heals once faults end; no panic | the same |
| SIGTERM ends a node within 10 s; a backlog is not held in memory; a rolling upgrade loses nothing | black-box runs only |
| Saved data survives power loss; every acknowledged membership is announced | simulator only |
| The directory does not fork with empty disks and one rollback | the controllers' two fault tests |
| Malformed frames cause no panic | 7 minutes of `peer_frames`; the other fuzz targets were not repeated |

Not checked: the latency and scale targets, admin changes, member lists, groups of more than about 100 members, the client libraries and
the threat model. Real clock steps and power losses have [their own run](blackbox-checks.md#seven-machines).

## Findings

All three came from reading. No simulator seed or black-box run had found them. Each test fails without its fix.

**1. A founder on an old image overwrote four intact disks** (data loss). `guarantees.md` excluded a founder's rollback only if it
reached no peer with a later log, and said that it then took over peers with empty or stale disks. A script with real processes refuted
both. It killed five nodes with default settings, restored the founder's `init` image, and started it 3 s before the others. The founder
elected itself after 1.5 s, and then admitted and enrolled them. The status was healthy, and a group with saved messages was
`group_not_found`. Their discovery requests had shown a later commit, which the founder ignored once it led.

| commit | change | runs that kept the data (measured) |
|---|---|---|
| 38341a2 | | 0 of 2 with 5 nodes; in one, the node under test exited |
| fccccac | A sole voter stops at a later commit or directory, also while it leads | 21 of 21 with 5 nodes |
| dbdbb70 | It also [admits no intact storage peer](pending-controller-changes.md#a-sole-voter) that its log lacks | 16 of 16 with 10 nodes, the three non-controllers first |

Test: `founder_that_starts_first_on_its_initial_image_loses_no_message`. The cost: a sole voter that an operator has forced onto an old
log also stops when a controller with a later commit returns.

What remains is outside the fault model, and `guarantees.md` now describes it. The founder answers as a second cluster until it reaches a
later log, and that cluster stays if an empty storage peer joins first. A node without storage is admitted by it, and later exited with
`a newer process has taken over this peer's identity` in 8 of 8 runs.

**2. A forced vote outlived its election** (745696c). The controller cleared the flag once it had caught up, but the supervisor set it
again at each restart of the peer inside the process. One cause of such a restart is a storage failure, after which an empty log would
have voted as an intact one. The flag now ends when the node is ready. Test: `forced_vote_ends_when_the_node_is_ready`, which reads the
flag; no fork was reproduced.

**3. An empty membership could lose the next `joined` event** (afd6d42; a gap in 079c971). After a leave, a join, a leave and a join with no
message between them, the two `left` events are equal. The first `joined` therefore confirmed the second leave, and a process that ended
after that `left` never announced the current membership. Test: `leave_of_an_empty_membership_is_not_confirmed_by_its_own_joined`.

## The earlier findings

A seed's history changes with the timing of the code, so the three failing seeds of [the second check](second-final-check.md) prove little
by passing. The new tests were therefore also run on the controller, cluster, peer, member and shard sources of 76316de.

| finding | on those sources | at dbdbb70 |
|---|---|---|
| 7, an old founder and an erased learner | | Excluded. An ordinary crash leaves the same image, and erased peers hold no evidence. The part that could be detected is finding 1 |
| 8, a peer that is marked down does not rejoin | Seed 9564576 and the four `stale_directory` scripts fail | [Fixed](stale-directories.md) |
| 9, a founder's truncated log | Seed 9598071 and `founder_with_a_truncated_log` fail | [Fixed](pending-controller-changes.md#a-sole-voter) once the checkpoint after the first promotion completes. Before that, a script still forks, and the case is excluded |
| 10, a rollback during a promotion | `rollback_of_the_leader_after_a_promotion` and 2 of 100 `reconfiguration_faults` seeds fail | [Fixed](pending-controller-changes.md) |
| 11, an undecided history | The new checker decides seed 9507518 in 0.3 s | Fixed |

## Changed tests

| change | verdict |
|---|---|
| `needs_forced_vote` also reads the group after a pending change | As strict, apart from that documented refusal: it still needs every pre-vote, one empty log and a restarted voter |
| The linearizability checker erases boundaries that no response shows | As strict: an erased boundary explains no response, and the state limit is unchanged |
| The joint quorum script waits for the proposal | As strict: it still catches `no-joint-quorum` |
| The controllers' harness adopts a sole voter's replayed directory | It compares no delta that is not emitted, but now checks each committed entry's term |
| `group_log_of_an_incoming_copy_is_compacted` starts the staging | As strict: the bound is the same |
| `classify_refusal`, which is new | Looser than `guarantees.md`: it does not demand a restarted voter |

To see what the last one hides, a temporary patch printed the state of each refusal. Of 11,901, all but three had two or three faulty disks.
In the traces of those three, `--replicas 1` had shrunk the group, or was shrinking it, to the voter whose disk was then erased.

## Runs

Each ran once, and all pass. [`docs/testing.md`](../docs/testing.md) has the options.

| commit | run | totals |
|---|---|---|
| 38341a2 | Ten black-box runs, seeds 98001 to 98007, 98010, 98011 and 71508 | 3,690,035 saved, 30,216,815 deliveries (measured) |
| dbdbb70 | The same, seeds 99001 to 99007, 99010, 99011 and 71508 | 3,664,588 saved, 28,944,511 deliveries (measured) |
| dbdbb70 | 100,000 simulator seeds from 13,000,000; 15,000 from 12,010,000; the three earlier failures | 16.4 million calls in the first range (simulated) |
| dbdbb70 | 40,000 seeds of `reconfiguration_faults` and 20,000 of `random_faults`, from 13,000,000 | No fork (simulated). A temporary patch set the latter's first seed |
| dbdbb70 | 35 planted bugs; the model check's first row; `peer_frames` | All caught; 8,346,290 states; 78,470 inputs |

## Wrong guesses

- *A search ping fetches the directory of another cluster with the same secret.* The request names the cluster, and a peer of another ignores it.
- *A truncated file returns the founder to being the sole voter.* The file storage detects a short file, and starts empty. Only lost synced writes do that.
- *An urgent checkpoint skips the compaction of an incoming copy.* It starts the staging too.

## The repeated check of e1af74d

The changes from dbdbb70 to e1af74d were read by someone who had written none of the code. The promises, and what was not checked, are
those under [Method](#method). The fuzzing and the run on seven machines were not repeated. [`seed-hunt.md`](seed-hunt.md) explains the fixes.

### Findings

All six came from reading, and a temporary script on one state machine reproduced each; the crashes in 5, 8 and 9 are inferred. None affects a
message. No run had found them: no checker demands that a shard drops an ended membership, and the others need a rare interleaving.

| | finding | status |
|---|---|---|
| 4 | After a send, a leave, a send, a join and a leave, the empty membership lay above every ack and was never dropped. The primary pushed 114 statuses an hour (simulated). With real processes, every subscription repeated its events | Fixed in bf8fd0e, which also drops one that dbdbb70 has stored |
| 5 | A status that crossed the last report repeated `joined` while the shard dropped the membership. A crash before the `left` made it the last event | Fixed in bf8fd0e |
| 6 | After dfe7152, a neighbor that pinged but never answered got 50 of 50 directory requests | Fixed in fc9e078: 25 of 50 |
| 7 | After bf8fd0e, a new subscription could skip an empty membership behind an unacknowledged one, and leave it unconfirmed | Fixed in e1af74d; b939997 adds its test |
| 8 | The `left` before an empty membership confirmed both leaves, so a crash could lose that membership's two events | Fixed in e1af74d, except for 9 |
| 9 | The same, if a new subscription repeats the first `left`, and the shard drops its membership while the event is queued. Only the empty membership then matches it | **Open.** The last event is still correct. A leave index stored with each queued event would fix it |

Each new test fails on the sources before its fix. Seeds 14052543 and 14055048 fail at dbdbb70.

*Wrong guess:* that fc0bb3c leaves a membership unsettled if the member never learns the outcome of its ack. The primary keeps pushing the
status, and the member adopts its cursor and reports again.

Since bf8fd0e, replicas of different builds apply one report differently: the older build keeps the empty interval, a lower cursor and an
earlier progress time. By reading, both owe the same messages and give the same answer to a repeated leave. No run aims at a failover between them.

### Runs

Each ran once, and none failed. The first two passes were stopped because a fix had superseded their commit.

| commit | run | totals |
|---|---|---|
| dfe7152 | Stopped | 1 black-box run, 6,124 simulator seeds, the planted bugs and the model check had ended |
| bf8fd0e | Stopped | 6 black-box runs, 35,487 simulator seeds, the planted bugs and the model check had ended |
| e1af74d | Ten black-box runs, seeds 102001 to 102007, 102010, 102011 and 71508 | 3,464,018 saved, 28,451,714 deliveries (measured) |
| e1af74d | 100,000 simulator seeds from 15,000,000; the seven earlier failures | 16.4 million calls in the range (simulated) |
| e1af74d | 40,000 seeds of `reconfiguration_faults` and 20,000 of `random_faults`, from 15,000,000, with the same temporary patches | No fork (simulated). Of 12,035 refusals, four had one faulty disk, all with `--replicas 1` |
| e1af74d | 35 planted bugs; the model check's first row | All caught; 8,346,290 states |
