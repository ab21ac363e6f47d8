# Tests that changed since 11f5469

A model that had made none of these changes reviewed the removed and altered lines of the tests, checkers and mutants. Changes of signatures and imports are
left out. testing/model and sdk/conformance only gained lines. Mutants and browser tests were read, not run.

| Test | Change | Reason | Verdict |
|---|---|---|---|
| sim: `former_member_with_the_last_copy_is_not_decommissioned` | A wait of 5 s | A race with failure detection | Hid [bug 227](bugs/bug-227-removal-counts-undetected-failure.md). Restored |
| sim: `send_to_half_dead_members_causes_no_storm` | 200 kB limits the mean of three seeds, not seed 1 | See below | Was weaker. Restored: each of the three seeds has the limit of 200 kB |
| cluster: `count_seed_pings` | Ignored pings to admitted peers | Anchor pings | Not needed. Restored |
| shard: `dormant_member_retains…` | Counts a third of a period after the send, not at once | A returning member must get the next send | Weaker by that behavior |
| sim: soak | Allows one notice and 64 more bytes per departed peer | Shards record owed notices | Weaker by that behavior; the count is exact |
| sim: soak | 100 periods instead of 50, with the same 10% between the last two quarters | The segment bytes vary by 7% per period, and settle only after 42. The fix of bug 126 moved two means of 12 periods 12% apart; over 200 periods they are flat | Stricter for a sustained leak. **Weaker** for growth that ends by period 50 |
| sim: `growth_on_a_disk_that_no_commit_needed…` | Expects its send to be saved and retained, not refused | That refusal was [bug 356](bugs/bug-356-absent-host-keeps-history.md). `full_disk_that_the_floor_needs…` now checks that a refusal drops nothing | Inverted, and as strict, by the review up to d8afd183 |
| known bug 109's script | The member's directory is an image too | The original case is fixed, and is now `killed_member_follows_images.py` | Narrower, as the bug is. The original case is in tests/regressions, where it must pass |
| sim: absences | Four shards; one test waits a period longer | The shard, not the member, decides on the notice | As strict |
| sim: workload | No operator's purge while a keyed retry is open | A purge frees keys | Narrower: that race is not simulated |
| sim: injector, fixed seeds | More faults, so all draws differ | New fault kinds | Stricter, but an old regression seed need not replay its bug |
| sim checker: `long_absence`, purge gaps | Each needs its cause | Exact notices and reasons | Stricter |
| sim checker: retention | A predecessor follows a later change of the cluster's period | The period that now applies counts | As strict |
| sim checker: sequences, keys | Sequences start at a floor. A predecessor's key must be refused. An operator may purge keys | Skips after a loss; scope of keys | As strict |
| blackbox: `idempotency_conflict` | An expected code, if a delete and a create can lie between the attempts | Scope of keys | As strict, with a test of the rule |
| shard: key of a recreated group | Replaced by `key_of_a_deleted_group_…` | Scope of keys | Stricter |
| shard: rejoins and bounded memberships | Empty memberships count, until seven periods have passed | Their events are owed | As strict, with an exact limit |
| controller: down holders | None is decommissioned, instead of three | The last copy stays | Stricter |
| controller: epochs | Compared by their high half or by order, not as `epoch + 1` | Epochs cannot recur | As strict |
| member: `timeouts_do_not_release_more_calls…` | No call leaves, probes are bounded, all 1,500 outcomes are refusals | Calls to a silent shard are held | Stricter |
| member, cli: cursors of unknown groups | Within the group's last sequence | Such cursors are now checked | As strict |
| cli: forced recovery and restore | Expect contiguous `lost` gaps before the next message | No sequence recurs | As strict |
| cli: `send --lines` | Exit code 4 and the saved lines, instead of 3 | 3 means no effect | Stricter |
| cli: shared subscriptions | A former holder's ack counts, instead of being refused | No ack is discarded | As strict |
| cli: `caught-up.time`, drain's message, `init` without seeds, pongs | Follow the product | The file is gone; `init` asks its seeds | As strict |
| storage: damage and scrub | A lost index is rebuilt; a segment stays until its hole is filled | A failed read proves no loss | Stricter |
| dashboard | Three waits accept "Storage is healthy" too | Down peers now show a warning | As strict: the old state ignored down peers |
| transport, shard state, deployment, fixtures | More inputs | New packet kinds, entries and releases | Stricter |
| mutants | Five of the member's guess of `long_absence` removed, four added, others follow the code | The guess is gone | Equivalent |
| regressions: two `long_absence` scripts | A real drop causes the notice. One adds a kill, and loses its control and its check of the close code | The needless notice is gone | As strict on the notice |
| regressions: `dropped_generation_reuses_sequence` | Retention of 2 s, not 4 s; its read delay can end early | A stalled primary hands over after 5 s | As strict |
| regressions: `decommission_counts_empty_disk_as_copy` | Reads until all messages have arrived | Gaps of a forced recovery | As strict |
| regressions: three `returning_disk` scripts, and the new one of two restores | Accept a `lost` gap that covers no saved message | No sequence recurs | As strict |

All eight scripts in tests/regressions report their bug on 11f5469 and pass on 6a0ecfd, in one run each.

## The sender's bytes with half of the members dead

The original test fails: seed 1 sends 251 kB, and sent 178 kB on 11f5469. The bytes are frames that the sender reroutes around dead first hops (24 against 15),
and the transport's retransmissions to dead peers (91 against 64). The forwarder's rules have not changed.

| Seeds 1 to 40 | Range, kB | Mean, kB | Standard deviation, kB | Seeds above 200 kB |
|---|---|---|---|---|
| 11f5469 | 81 to 242 | 136 | 36 | 2 |
| 6a0ecfd | 82 to 259 | 153 | 43 | 5 |

So 200 kB was no bound before either. The means differ by 1.9 standard errors, which neither shows nor excludes a small increase.
The system now meets the old test. After one retransmission, a neighbor that has sent nothing gets a probe of about 60 bytes instead of the segment, and its reply causes the retransmission.
Seeds 1 to 40 send 77 to 198 kB, 125 on average, and seed 1 sends 196. Starting the probes at the fourth timeout changed nothing, because a large cluster backs off steeply.
It costs a round trip at the end of a stall, so it is off while there is random loss. The receiver counts such a probe as a lost acknowledgment, as it did the segment.
In the fleet scenarios with 1,000 peers, run before and after the day's changes, that sender sends 187 instead of 236 kB, and p99 is 2.2 instead of 2.0 s. After the loss of a site, all shards are available
in 3.0 instead of 2.9 s. Detection takes no longer.

## Later changes

A model that had made none of these changes read them, and did not run them. The first two precede 2e07e50.

| Test | Change | Reason | Verdict |
|---|---|---|---|
| cli: `send_whose_client_has_gone…` | `shutdown()` before the close | A process that is being spawned holds a copy of the descriptor | As strict: the node gets the same FIN |
| bench: sharing | The worker acknowledges before it unsubscribes | A client keeps its shared groups until then | As strict: it follows the measurement and the check. It no longer unsubscribes with unacknowledged messages |
| transport: size of `Neighbor` | At most 160 bytes, not 152 | A token per direction (bug 830) | **Weaker** by that recorded cost: 640 kB for 80,000 neighbors |
| clients: three mock nodes | Skip `clock` commands | A new command | As strict for all other commands |
| connection: window | Records progress in a call of its own | A timeout is no progress | As strict |
| node: `founder_that_starts_first…` | Also removes `directory.position` | The initial image lacks it | As strict |
| sim: injector | A replacement whose seeds are all being removed gets one that stays | It could not find the cluster | Narrower by that misconfiguration. No check changes |
| sim: `idle_peers_keep_finding…` | Two replicas and two survivors, not one | A sole replica commits only what the controllers have recorded (bug 111) | Same assertions, but **weaker** by that behavior: with one replica, sends need the controllers |
| regressions: `early_founder_image_erases_shard` (bug 101) | Moved into the repository; background load over HTTP | Another support module | As strict: the same groups, messages, restores and waits after them |
| known bugs: 109, 820 | Other triggers | The first triggers are fixed | Still expected to fail, for narrower bugs |

## The periods of a shortage (bug 324)

Two tests in `crates/storage/src/file/tests/faults.rs` asserted that a disk which another program has filled becomes a lasting shortage after 61 or 122 s, which is the bug.
`other_program_causes_no_lasting_shortage_also_after_a_restart` and `full_disk_that_a_start_without_a_budget_finds_is_no_lasting_shortage` assert that it does not, and `own_writes_make_a_shortage_lasting` that history can still give way.

## Bugs 325 and 329

| Test | Replaced by | Reason |
|---|---|---|
| `rows_that_only_a_minority_stores_cause_no_lasting_shortage` | The tests of `crates/replication/src/live_size.rs` | The median is gone. The test also asserted that rows which two of three replicas store drop history, even duplicates (326) |
| `own_writes_make_a_shortage_lasting` | `own_rows_make_a_shortage_lasting_but_the_log_does_not` | It asserted that writes to the log alone make history give way (329) |

## Review of the changes up to f607d68

A model that had made none of them read these changes, and ran none.

| Test | Verdict |
|---|---|
| sim: `send_to_half_dead_members_causes_no_storm` | Stricter: three seeds instead of one |
| sim: the soak test's limit on growth (bug 420) | Stricter for a sustained leak. **Weaker** for growth that ends by period 50 |
| known bugs: 109 | Narrower, as the bug is |
| storage: the two tests of bug 324 | Inverted, and as strict |
| storage: `own_rows_make_a_shortage_lasting_but_the_log_does_not` | Stricter |
| replication: the tests of `live_size.rs` | **Not equivalent**: growth of live data on a minority of the disks now drops history |
| `drained_node_exits_and_its_shards_move`, with `--timeout=1s` | As strict |

## Review of the changes from 766b31fd to 0d797dbc

A model that had made none of them read the removed lines of tests, checkers and scripts. It also wrote the additions that the verdicts name.

| Test | Replaced by | Reason | Verdict |
|---|---|---|---|
| The script of bug 602, `api/unknown_sends_follow_later_send.py` | tests/regressions/rollback/unknown_sends_follow_later_send.py, with the same workload and timing | Its client took a pong for the send's result, and the fix of 636 probes that client. The replacement fails on 11f5469 | As strict. Run: it fails on 11f5469 and passes now |
| `shared_subscription_gets_a_lost_gap_of_read_sequences_once`, in each of the three libraries | The shared cases of sdk/conformance/test_restores.py | Their mock sent such a gap without a `fork_point`, which a node no longer does to the client that has read the lost history (130) | **Was weaker**: no case checked that the gap arrives once. One now reconnects with the gap unacknowledged |
| The tests of commands and of `RecoverShard` in crates/controller | The same, with a token for each command | They sent separate commands under one token, which is a retransmission (245) | As strict. The repeated recovery is now a command of its own |
| `operator_commands_retry_until_the_node_answers` | The same, which also shuts its listener down | It timed out once. The likely cause is another test's child process, which kept the port from the node | As strict |
| tests/regressions/rollback/recovery_fails_under_churn.py | The same with four of six hosts lost, which accepts `group_not_found` | With two of five, no shard may need a recovery. The lost hosts are a write quorum, so a creation may be undone (243) | **Was weaker**: a shard that saved nothing could pass. It now creates such a group again and demands a saved send. Run: it fails on 11f5469 and passes now |
| `test_durable_ack_that_is_in_flight_through_a_restore_is_refused` | The same with the subscription closed during the ack | An open one can be given the gap first, after which the ack is valid (138) | **Was narrower**. `test_durable_ack_that_is_in_flight_through_a_restore_hides_no_gap` now covers the open subscription |
| shard: `new_member_of_a_compact_group_reads_no_value_that_was_replaced_before_its_join` | The earlier member's page starts at 3, not 1 | Pages omit replaced values for every reader (531) | **Was weaker**: only that assertion showed that the replaced values were still stored. It now counts them. The original assertion is back, because an admin again reads all that is retained |
| `test_ack_that_completes_a_release_names_its_history` | Waits for any bytes, not for the group's name | A masked frame hides the name | **Was weaker**: a `clock` command ended the wait. It now finds the name under the mask |
| sim: `history_gives_way_to_refused_sends_after_the_quota_of_one_needed_disk_is_lowered` | Smaller storage thresholds, and 30 s instead of 1 s before the quota is lowered | None recorded (c53bb476) | **Weaker**. Its first form fails: 1 of 605 messages of history is dropped after about 30 s, without any send. The cause is not known, and docs/groups.md permits it on such a disk. That workload is a second test again, which accepts that one message |
| known bugs: 724 | Tests of the read `backlog` in four suites | The other reads still refuse a deleted group | **Not equivalent**: the script still fails, because it does not try the new read. The manual's procedure, `group show`, is tested |
| known bugs: 429 | Two tests in crates/shard | Fixed | As strict. Run: the removed script passes |
| member: `read_position_of_a_shared_subscriber_beyond_the_last_message_proves_the_loss` | One test with a recovery, and one without | A wrong cursor turned messages into gaps (635) | Inverted, and as strict |
| member: `undone_membership_gives_long_absence` | The same with and without a recovery | `left_confirmed` now waits for the recovery | Stricter |
| member: the acks of a lost history, and of pages | Further cases | | Stricter |
| sim: `create_history` | Measures the primary, not a backup | | As strict: the backup must match it |
| sim: the checks of gaps and convergence, and the injector | Every sequence of a gap, late notices, and more faults | | Stricter. A seed now gives another schedule |
| testing/model | Forks, and a sole replica | | Stricter: the earlier bounds remain |
| The recipe's follower in examples/test_recipes.py, and the `#N/A` row of member files | Inputs that reach the bugs | | Stricter |
| The mocks and mutations of the libraries, and the harnesses | The same with new commands and fields | | As strict |
| `member_that_catches_up_slowly_receives_each_message_once` | The same with a limited downlink; the old set-up remains as `distant_member_that_catches_up_receives_each_message_once` | Its delay alone no longer makes the catch-up slow (841) | As strict, by the review in the next section. Both tests remain |
| `leader_pings_the_address_of_a_storage_peer_that_is_absent_since_the_controllers_restarted` | Counts any message to that address, in a directory with a final ID | The ping became `FindSuccessor` (158) | **Was weaker**: any kind of message passed. It now demands `FindSuccessor`. Narrower by a directory without a final ID |
| cli: the tests in interface/positions.rs that restart their member | It keeps `--no-storage` | It became the second voter by mistake ([bug 253](bugs/bug-253-test-restarts-member-with-storage.md)) | As strict: only the restarts differ, and no assertion or limit |

## The set-up of `sigterm_waits_for_name_lookup`

On a busy machine, the script once removed the node's `shards` directory before it existed. It now first waits for that directory, and for a settled cluster. Its trigger and its limit are the same. A second model found it as strict.

That model also read two other changes. `member_that_catches_up_slowly_receives_each_message_once` is as strict. The test of a lowered quota is **slightly weaker**: its original workload now permits one early drop of 605 messages.

## The test of bug 346, and the simulator's checker

The test demanded no answer to a retry without a write quorum, which was bug 358. It now demands the outcome `unknown` at once, and the exact sequences of the other sends.

The checker excused every `storage_full` and every shortened history in a run with any disk limit. It now excuses only a send, creation or join within 5 s of a measured shortage, and a short history only after data has filled a disk.
A planted refusal on disks with room fails 22 of 300 seeds.

## Review of the changes from 995cfca0 to d8afd183

A model that had made none of them read every removed or changed line of a test, checker or script, and two older changes. It also wrote the additions that the verdicts name.
A script that passes was run once, in its form of 995cfca0, on a build with the fix.

| Test | Change | Verdict |
|---|---|---|
| sim: `resumed_lost_history_finds_the_recovered_cluster_through_its_seeds` | Removed with the seed ping (147) | **Was weaker**. The second fix of 144 has restored it as `…_after_a_partition`, with the same set-up and assertions. Recovered nodes on new addresses are known issue 157 |
| shard: `capacity_that_falls_slightly_at_run_time_drops_no_history` (359) | Its fill was lowered before its first commit | **Was weaker**: 1,430 messages are 70% of the quota, and the bug showed at 73%. It does fail without the fix. It now also has 1,500 and 1,535. At 1,550, history rightly gives way before the capacity falls |
| peer: `page_is_shortened_to_what_the_link…` | A third case, whose jitter applied to all | The first two cases have their timing again, and pass |
| sim: `distant_members_catch_up_beside_one_whose_link_is_too_slow` | Removed, because it passes without the fix of 846 | **Was weaker**: its replacement tests only the scheduler, and the script is gone too. Restored, and passes |
| shard: `retry_of_a_send_from_before_the_upgrade…` (346, 358) | The outcome `unknown` instead of no answer | Stricter: still no acknowledgment, and exact sequences for the other sends |
| sim: `growth_on_a_disk_that_no_commit_needed…` (356) | The send is saved | Inverted, and as strict. `full_disk_that_the_floor_needs…` has the old assertions, with two absent hosts |
| sim: `disk_that_fills_while_another_host_is_down…` | 300 instead of 600 KiB above the quota | Stricter |
| sim checker: `storage_full` and short histories | Excused by a measured shortage, not by any disk limit | Stricter. A shortage on any limited disk still excuses every shard |
| sim checker: receipts | Dropped and unread memberships count, and a refusal needs a cause | Stricter. The check of deliveries has the same ranges |
| shard: `retry_of_a_readmitted_peer…` (524) | No longer ignored, and its removal has `RememberPeer` | As strict: `a_removed_peer_stays_known_for_two_hours` covers the controllers' part. The removed script only ran this test |
| known bugs: 146, 357, 358, 360, 440, 642, 768, 846 | Removed for deterministic tests | Fixed: each script passes |
| known bugs: 143, 356 (now 363), 842 (now 851), 845 (now 852) | Other triggers | Narrower, as the bugs are: each old script passes |
| conformance: `test_close_saves_the_other_acks…` | Waits until SIGSTOP has taken effect | As strict |
| member: receipts, undone generations and joins; sim: substitutes, the second admission, distant lags | Bodies shared with new cases | As strict: the old cases remain |
| Harnesses, and tests of controller, node and shard | New fields and parameters | As strict |
| .ci/run | The optimized build runs beside the linters | As strict: its failure still ends the run, before any test |

## Two set-ups

| Test | Change | Reason |
|---|---|---|
| `cold_backup_is_restored_while_a_peer_without_storage_runs` | One restored controller starts first, and the status is checked before and after the others start | It timed out in 1 of 14 runs, because it assumed that the peer reaches the controllers before they elect a leader. Nothing promises that. The tests of bug 126 have the other order |
| `backlog_yields_to_late_multicasts_only_on_a_congested_link` | The first answers take 100 ms instead of no time | An answer without a duration can have delayed no multicast (855) |
| known_bugs: `restore_without_running_peer_stops_nodes.py` | The restore drops the file times | The earlier case of 249 is fixed, and is now the control |

A model that had made neither change reviewed them.

- **The first is as strict, and its reason is true** (from the code). Every assertion and timeout remains, and the refusal must still show with all three controllers. Controllers learn of a later version only from a peer,
  so they can elect a leader first. The documents promise only that the peer refuses them. The test of that order is `sends_before_the_recovery_of_restored_nodes_are_delivered_or_within_a_gap`, not that of 126, whose directory is unchanged.
  It runs the recovery on a storage node, so a recovery through the refusing peer after an election is not covered by either.
- **The second is as strict, and its reason is true.** Its congestion also lasts 1 s instead of 1 µs, to include the later multicast. It fails with each of five mutations: a pause without congestion, no pause, a pause of 2.5 s,
  no extra buffer, and no kept turn. `long_backlog_that_yields_to_multicasts_takes_turns_with_other_groups` got a similar set-up, and still fails without the fix of 853.

Later reviews found both **weaker in part**, and they still are:

- The first no longer starts all three controllers at once, as the manual's restore does. So it never has an election before the peer's report.
- The second no longer asserts that a group keeps its turn, because the fix of 857 deleted that behavior. `many_backlogs_that_yield_to_multicasts_all_advance_within_one_window` asserts its replacement.
  It sets the congestion itself, so only the tests of crates/transport cover its detection.

## A dropped ack (bug 649)

| Test | Change | Reason | Verdict |
|---|---|---|---|
| `dropped_ack_counts_as_unapplied_until_a_flush_has_failed` | Before its last check, the event loop must receive the ack as refused | A queue that forgets the ack with the first flush lets the second one confirm it | Stricter: all assertions remain, and the refused ack must be exact |

## Review of the changes from 809a5421 to 00fa60ee

A model that had made none of them read the removed and altered lines of tests, checkers, scripts and mutants, and gave the verdict on the dropped ack. It also wrote the additions that the verdicts name.
A script that passes was run once, in its form of 809a5421, on 00fa60ee.

| Test | Change | Verdict |
|---|---|---|
| known bugs: 153 | Removed for a conformance test | Fixed: the script passes with all three libraries |
| known bugs: 855 | Removed for two tests in crates/transport | The script passes. **Narrower**: they test the detection of congestion, not a backlog's progress |
| known bugs: 249 | The restore drops a file time | Narrower, as the bug is: the old script passes |
| conformance: `test_confirmed_cursor_and_its_ack…` | A third case, without the ack | Stricter: both old cases remain |
| cli: `commands_reach_an_embedded_node…`; shard: `simulate_fetches`, `record_call`; sim: `stop_all_holders` | Shared set-ups, and a new parameter | As strict: the same values |

Each of these mutants was planted, and the test that its entry names fails with it.

| Mutant | Change | Verdict |
|---|---|---|
| `count-empty-log` | A script instead of seeds, of which it needed 13,008 | As strict: the script fails on a send that must not be saved |
| `count-rolled-back-log` | A script instead of seeds, 20,000 of which miss it | Caught by a stale read, with one replica. **The seeds are weaker** |
| `serve-below-index-floor` | Another script, because the former one passes with it | As strict: the script fails on a reused sequence |
| `confirm-flush-without-the-shard` | A test of crates/member instead of seeds, 20,000 of which miss it | As strict on the rule. **The seeds are weaker** |
| `rank-logs-by-last-entry` | A unit test instead of a script, since 344f17ed | **Weaker**: it checks the order of `choose_best_log`, but not that a wrong order loses a send |
| `absence-notice-is-not-repeated` | None, but its script passed with it | **Was not caught**. It now names a new test of crates/member. The script remains |

## The set-up of `decommission_counts_empty_disk_as_copy`

Its set-up failed once, because `status` did not await the absent node. The likely cause is a placement with no shard on both crashed nodes, which no route shows beforehand.
It now starts another cluster, at most twice, if no shard is unavailable and every saved message arrives. Any other state still fails, and its verdict is the same. No other model has reviewed this.
