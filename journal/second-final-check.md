# An independent check of the changes after a945cf0

## Method

The product changes from a945cf0 to df8015c and in 726c073, except for the help texts of metrics, were read by someone who had not
written them, against these promises:

| promise | checked by |
|---|---|
| A saved send reaches each member exactly once, through kills, full restarts, and empty or old disks | black-box runs, simulator |
| Send order is call order; one order explains all results, denials included; membership boundaries are exact | the same |
| A refused call has no effect; a retry takes effect once; a call ends within its timeout | the same |
| A gap notice comes only after expiry or an ack; a confirmed ack holds | the same |
| The cluster heals once faults end; no panic; SIGTERM ends a node within 10 s | the same |
| Saved data survives power loss; every acknowledged membership is announced | simulator only |
| A full storage drops nothing, and takes sends again once space is free | black-box runs, the tests below |
| A rolling upgrade loses nothing, and older data directories open | the upgrade run, the fixtures |
| Queues are bounded, and malformed bytes cause no panic | reading only; no fuzzing was repeated |

## Findings

Each test failed before its fix. The black-box runs found none of these.

**1. A rolled-back founder started a second cluster** (simulator seed 8008679; in code that this range did not change). Its log was cut
back to when it was the sole voter and had a learner, and it received nothing. After 1.5 s it elected itself, formed an empty shard with
a new peer, and answered `not_member` to a member. The fault model excluded only the `init` image, and this log does show that other voters
may exist. Such a voter now waits for a learner or a peer with a directory. The cost: if it restarts in that state and all those are lost
for good, it needs `--force-controller-vote`. A log from before the first learner is still not detected, and `guarantees.md` now says so.
Test: `isolated_founder_whose_old_log_names_a_learner_does_not_lead`.

**2. Obsolete group records could keep a storage at its quota for good** (new with the group log). Compaction began only when half of a
log was obsolete, and a full storage without staged rows took no checkpoint. A full storage now rewrites one shard's groups a second,
while over a ninth of that log is obsolete. The cost, only while full: that shard is staged in one step, and up to 8 bytes are written per
byte freed. Test: `full_storage_deletes_obsolete_group_records_and_then_stays_idle`. One node with 300 groups of 500 members (3.6 MB), a
quota of 1.5 times that, one leave in each of 270 groups and no message (measured, one run each):

| binary | rows | a send |
|---|---|---|
| a945cf0 | 3.6 MB | saved |
| df8015c | 6.9 MB | `storage_full` |
| fixed | 5.0 MB | saved |

**3. An offline former member stopped the trimming of its group** (new with trimming by the slowest peer). It was owed the oldest message,
so no other report caused a trim, although it was not owed the later ones. They stayed until a checkpoint or a tick. Only a member that is
owed every message now counts as the slowest. Test: `ack_frees_the_messages_after_those_of_an_offline_former_member`.

**4. In a full storage, the last acks of a large group freed nothing** (older). Such a group is trimmed once per several reports, and
without a trim no row was staged, so no checkpoint came. A changed group now causes one. Test:
`full_storage_deletes_the_messages_that_the_last_ack_of_a_large_group_releases`.

**5. The group log of an incoming copy was not compacted** until the copy was installed, so a busy group added a record at each checkpoint
of the transfer. Test: `group_log_of_an_incoming_copy_is_compacted`.

## Runs

Seven nodes, one run each, on a loaded machine (measured). Only 94003 had its data on a disk; the others used a tmpfs. All pass.

| seed | binary | run | saved | deliveries |
|---|---|---|---|---|
| 94001 | df8015c | 5 min, `--rate 600 --groups 3000`; kills, crash loops, full restarts, empty and old disks, the quota | 1,206,323 | 7,283,098 |
| 94002 | df8015c | 5 min, `--rate 200 --groups 1000 --namespaces`, three sites, the default faults | 596,576 | 3,928,470 |
| 94003 | df8015c | 3 min, `--rate 200 --groups 500 --retention 8s`; absence, kills, full restarts, the quota: 943 `expired` gaps | 368,254 | 2,250,765 |
| 94004 | fixed | 3 min, `--rate 400 --groups 3000 --namespaces`; also full disks, replacements, one-way partitions | 689,003 | 4,142,542 |
| 94010 | a945cf0, then df8015c | 4 min, `record --attach`, `--rate 300 --groups 4000`: the upgrade | 686,610 | 3,972,419 |

In the upgrade, one node was killed so that the others held about 100,000 messages each. Those six were restarted on the new binary one
at a time under load, and then all killed at once. The seventh returned with them, on its old data. The old binary exits on a converted
directory with a decoding error, and does not move it aside, so there is no downgrade.

Of 50,000 simulator seeds from 8,000,000, one fails at df8015c (finding 1), and none with the fixes (simulated). "Fixed" is df8015c with
the five fixes, without 726c073. Two new planted bugs show that the simulator reads group logs after restarts. The first has an effect
only after a compaction:

| bug | checker | seeds |
|---|---|---|
| `compact-without-rewriting-groups` | `Progress` | 12 |
| `load-obsolete-group-record` | `Linearizable` | 6 |

## Wrong guesses

- *In seed 8008679 a refused leave took effect.* It was never transmitted. The denial came from the second cluster.
- *`finish_replay` trusts the page cache.* Recovery syncs the row store and each log file before it reads them.
- *Compaction or a split revives a deleted group.* Only a prefix is dropped, a removal follows its group's record, and loading filters by hash.
- *A short read of the Unix socket hides the end of the stream.* tokio never clears the closed state.
- *An idle role misses a wake-up.* Each input of the shards marks them unflushed, and they flush at every wake-up while they wait for the disk.
- *A learner with a stalled disk lets `Copying` block a shard forever.* The report stops after 1.5 s without progress.

## Not fixed

Both come from reading, and neither was reproduced.

- A learner that promptly rejected every new transfer would never count as stalled, so its primary would keep reporting `Copying`. No
  cause of that was found within the fault model.
- After a node's death, another local user can bind its abstract socket and receive a client's token, as with its loopback port.

## Changed tests

| change | verdict |
|---|---|
| `MembershipEvents` demands the `joined` of a silent membership; `missing_membership_event_is_rejected` | Stricter |
| `stale_denial_is_rejected` announces its join | As strict: the same denial must fail |
| `copy_with_a_missing_group_row` deletes the group log instead of the rows | As strict, with `any_missing_chunk_is_damage` |
| The fixture writer adds a second backlog | As strict: the earlier fixture is kept beside the new one |
| `directories_with_one_cache` ignores a new return value | As strict |
| The scale simulator's `StopForwarding` | Adds a fault; the others are unchanged |

## A third pass, at 9a4a055

Another reader, who had written none of the code, checked the five fixes above and the commits from 726c073 to 9a4a055 against the
same promises. Both findings are gaps in fix 1. They came from reading, and no simulator seed or black-box run found them.

**6. An admission request let a rolled-back founder lead** (fixed in 924eb8e). Any admission request of its learner ended the founder's
wait, but only an announcement has the commit index and directory version that reveal a rollback. So a one-way partition and a restart
of the learner, with an intact disk, were enough. Now the request only supplies the address, and the announcement ends the wait. The cost
is one discovery round, at most 2 s. Test, which fails without the fix: `admission_request_of_a_learner_does_not_let_an_old_founder_lead`.
Nobody but its author has read this fix.

**7. So does an announcement of a learner with an empty disk** (reproduced, **not fixed**). In the controller's test cluster, a founder
with such a log shared a partition with erased peers, and issued a conflicting assignment. The disk image must be from between the
addition of the first learner and its promotion. The founder cannot tell this from a power loss before the learner's first write, from
which the cluster must recover without an operator. `guarantees.md` implied that the case was covered, and now excludes it, so the
documented fault model is narrower. A fix would have the peer store its enrollment before the founder logs it. That was not built.
Two simpler rules were tried. Ignoring a learner without a log or a directory left 3 of 15,000 simulator seeds without a ready founder,
and ignoring only one without a cluster ID left 5 of 30,000. Neither was kept.

### Runs of the third pass

Each ran once, and all pass. Black-box figures are measured, without link-time optimization, as saved messages / deliveries. `P` is
`kill,terminate,pause,crash-loop,restart-all`, and `N` is `partition,one-way-partition,partial-partition,loss`.

| options | seed | 9a4a055 | seed | 924eb8e |
|---|---|---|---|---|
| `--nodes 20 --rate 200 --groups 2`, all nodes on one core | 71508 | 506,596 / 8,839,424 | 71508 | 346,641 / 6,012,520 |
| `--duration 10m --namespaces --sites a,b,c` | 95001 | 640,152 / 4,326,780 | 96001 | 668,930 / 4,528,533 |
| `--duration 2m --namespaces --replicas 3 --write-quorum 2 --faults P,quota,N` | 95002 | 115,499 / 738,228 | 96002 | 111,409 / 734,425 |
| `--duration 2m --retention 8s --faults offline,kill,pause` | 95003 | 141,994 / 925,939 | 96003 | 140,449 / 914,138 |
| `--duration 1s --faults backlog,replace,kill` | 95004 | 248,553 / 640,635 | 96004 | 230,828 / 675,456 |
| `--duration 2m --namespaces --nodes 80 --groups 2 --rate 2 --faults P,N,empty-disk` | 95005 | 34,138 / 2,658,004 | 96005 | 31,767 / 2,473,084 |
| `--rate 1000 --groups 3000 --faults kill,restart-all,empty-disk,rollback` | 95006 | 419,645 / 2,420,513 | 96006 | 305,060 / 1,758,075 |
| `--namespaces --nodes 9 --rate 400 --groups 2 --sites a,b,c --faults P,N,empty-disk,rollback,truncate,bit-flip,quota,full-disk` | 95007 | 547,236 / 4,626,689 | 96007 | 493,905 / 4,176,812 |
| `--duration 3m --rate 300 --groups 4000 --faults terminate,kill`, the upgrade | | not run | 96010 | 475,534 / 2,789,274 |

Only 71508 had its data on a disk. Its clients shared their cores with the other runs and, at 924eb8e, with two builds, so the counts
are no comparison of throughput. In the upgrade, `--binary` was a script that started a945cf0 for 30 s and 924eb8e afterwards. The seven
nodes changed versions at their next restarts, over 24 s.

The 100,000 simulator seeds from 9,000,000 pass at both commits, with identical totals, so no seed depends on the changed line.
`sole_voter_leads_after_its_learner_returns_on_a_new_address` shows that the wait still ends.

At 924eb8e, all 35 planted bugs are caught, the model check's first row
holds with 8,346,290 states, and the README's demo, installation and quick start work. The planted bugs at 9a4a055 were stopped during
their first build, in favor of the fixed commit.

## A fourth pass, at e4e091c

A new reader reviewed 924eb8e and e4e091c. The black-box runs, with the options above and seeds 97001 to 97007, 97010 and 71508, each ran
once and pass; `docs/testing.md` has the counts. Three of 100,000 simulator seeds fail. **This pass fixed none of these findings.**

**8. A peer that knows no other live peer does not rejoin** (seed 9564576, one replica; also at df8015c). A relay peer saw both storage
peers exit, and was then marked down during a partition. It has nobody to ping, and nobody contacts it, so its calls are refused until the
run ends. With a trial change that refreshes the directory in that state, the seed passes.

**9. A truncated log lets a founder form a second cluster** (seed 9598071; also at df8015c). Two of three peers were permanently lost, and
the founder's log was cut to before its first learner was committed. It led with new peers, and answered `group_not_found` for a created
group. `guarantees.md` excludes such a rollback, but does not say that a truncation can cause it.

**10. A rollback during a promotion can still fork the directory.** e4e091c compares the promoted peer's commit index, not the end of its
log, so it misses an entry that the peer stored and only the leader knew to be committed. A script cut off the second voter once it had
stored the promotion, rolled the leader back 2.2 ms later, and restarted all three: 1 of 500 timings forks (simulated). None of 1,000 did
with a restart of only the leader. `controller-amnesia.md` notes the gap, but the fault model includes this case.

**11. The checker leaves seed 9507518 undecided.** With only its state limit raised, it finds a valid order after 3,408,097 states.

**12. The controller's fault test missed five documented refusals.** In seeds 714, 902 and 2792 the directory listed four voters and the
log three. In 2232 and 2751 the restored image had a Raft ID but no log. The test now reads the voters and their logs from the pre-votes,
and all five settle after one forced vote. So the refusal also affects larger clusters whose group has shrunk. All 155,271 seeds that ran
pass, with 28,947 forced votes in four rounds per seed (simulated).

Two fixes were then tried and dropped. For 8, a refresh when the directory has no live peer at all does not help, presumably because the
peer still sees itself as live. For 9, waiting on an unapplied `AddLearner` too cures the seed, but leaves 5 of 20,000 others without a
leader. A fix for 10 needs the end of the log in the announcement. The changed test of 12 was read by someone other than its author: it
keeps the faults and seeds, and forces a vote only on the evidence of the election.

[The next check](third-final-check.md#the-earlier-findings) records how the open findings 7 to 11 were settled.
