# Tests that changed since 0.4.0 (e8586bd4)

A model that wrote none of these changes reviewed the altered and deleted tests, checkers and mutants. It read the diffs, and ran none of these tests.
It covers the commits up to 69e7b15a. Changes of signatures, imports and version numbers are left out. It restored nothing.

## Unjustified

This test is new in this release. Its limit was loosened after it had failed, so it stands for a missed target.

| Test | Change |
|---|---|
| sim: `repair_yields_to_sends_unless_two_copies_are_left` (9dbbf817) | An urgent repair had to take under 80% of the time of one in the background, and now only less. They take 9.5 s and 10.2 s (simulated by its author). A new assertion shows that the urgent one does not yield |

A second model, which wrote none of these changes either, confirms that verdict. The urgent repair has since become faster, and the limit is restored: see [below](#as-strict-or-stricter).

## Narrowed after their review

That second model also reviewed the checker changes of 67a03603 and ef3b2350. It narrowed these five, and ran the simulator's tests and recorded histories with them.

| Test | The change had stopped checking | Now |
|---|---|---|
| sim: the checker of segments (93fc29ac) | Orphans and the audit, for the rest of a run with `damage_segment` or `lose_rows` | Orphans are allowed only after a command that accepts a loss. A damaged copy relaxes nothing |
| sim: the checker of segments (c9d47a3d) | That a segment with idempotency keys is ever deleted | Each seed with a short retention period ends with that check |
| sim: the devices' checker (2e9d6b38, 67a03603) | The order of the publication, the deletion and the purge that excuse a second save | The three must be possible in that order |
| examples: the ten tests of the gateway | Deleted with the gateway example | examples/browser-chat replaces it, and has a test in Chromium. The rules for rejoins and restores that they checked were those of the example's own code |
| sim: `CallsEnd` (also 67a03603) | Any missed deadline of a process with a CPU cost. It moved to the next iteration or to the kill, even if the process had set no timer | Only the time in which the process was ready and had no core is excused |
| tests/history: `long_absence` (ef3b2350) | A lost membership after an equal one that could be dropped. The change is right where the events fit both | Events that arrived before the later join count as the earlier membership's own |

## Weaker, for a reason

| Test | Change | Reason |
|---|---|---|
| sim: linearizability | It accepts `storage_full` for any send under a prefix with a quota | Only two scripted tests set such a quota, and they check the refusals themselves |
| sim: linearizability | In an old run with devices, a new group may start above a deleted group of devices | It already could above a deleted numbered group. Runs without devices are unchanged |
| sim: the checker of skips | After a stop of a storage peer before the first response, a group may start above a skip | The manual allows that for a forming cluster. ce8060d3 had then accepted any skip for the whole run; after this review, b0530701 refuses a skip between two sends of a group |
| sim: the devices' checker | The unanswered commands of a connection without any event count as possible | Its claim can follow that of a later connection |
| sim: devices | A publication waits for its connection's first event, as in `Device` and MQTT. The edge refuses an earlier one | Seeds 485 and 910349: the claim of an abandoned connection followed that of its successor, and then sent its publication. No server can order those claims. The checker is unchanged, and the bursts are twice as long |
| sim: `CallsEnd` | A deadline that passes while a process waits for a core moves to its next iteration | The same holds for a pause. Only processes with a CPU cost are affected |
| sim: `large_group_that_is_behind…` | 500 members instead of 550, with the same limits | From 512 members on the primary multicasts, so a dead sender leaves no hole |
| sim: `both_halves_of_a_split…` | It looks for the shared segments 2 s after the split, not 30 s after its cause | Each half later rewrites its part |
| sim: `check_active_version` | It skips directories of over 32 peers | It now also covers the current version, at each step |
| cli: fixtures | The manifest may have version 4 or 5, and the archives of 0.4.0 must skip | Earlier releases refuse both versions, and their archives must still be consecutive. `test_rolling_upgrade.py` checks each version exactly |
| cli: `init_runs_once…` | `api.token` has exactly mode 0640 | An application runs in the node's Unix group. A new test shows that the group can read no other secret |
| controller: `second_voter_that_leads…` | One test of both outcomes replaces a sweep over 120 times of a crash | It asserted the behavior that let sequences recur |
| connection: `sharing_properties` | After the timeout, released groups may repeat too, and a closed worker unsubscribes | The node now holds a released group, where the client did before. The seeds and counts are the same |

## Replaced, and as strict

| Tests | Change |
|---|---|
| connection and node: refused acks, and one of the conformance suite | An outage no longer refuses an ack. They demanded that a flush fails, and now read the saved cursor, or the close code |
| connection: `sharing`, `order` | They use `release` with a position, and `start_id` |
| member: two tests of an invalid cursor | The session layer now ends the subscription. The member must deliver nothing of that group |
| conformance: three planted bugs, and several mutants | They moved with the code. The scenarios and the expected failures are the same |
| sim and pytest: segments | They no longer erase rows by hand, because replicas drop them |
| holder: evictable copies | No copy is evicted. The test demands that a crowded holder deletes none |
| transport, forward: `Stalled` | Three tests of late hops replace those of the deleted event |

## Deleted with their feature

- The extra replica: five tests. `new_replica_copies_no_sealed_message` covers what it was for.
- The subprotocol `listcast.binary.v1`: its golden bytes and two tests.
- The table of refused acks: three tests. Two new ones cover invalid acks.
- The Python client's timeout of a handover, which is now the node's and is tested there.
- The rule that only a cluster with a spare host seals.

## Stricter

The first three rows undo what [the last review](changed-tests-0.4.0.md#unjustified) found unjustified.

| Test | Now |
|---|---|
| sim: `sender_is_slowed_to_the_rate_of_its_uplink` | A delivery p99 below 1 s, and 90% of the deliveries instead of 80% |
| `test_three_members_catch_up_after_burst…` | A lag of 1 s within 60 s again |
| Two rehearsal tests | They keep the copy's `addresses.json` again, because the product refuses it |
| sim: the checker of segments | An eviction no longer excuses a deleted copy, and a drained disk may have no listed copy |
| sim: `hole_among_the_locations…` | It demands the messages after the forced recovery, instead of a gap |
| Black-box test | Its disk faults also hit `sealed/` |

Its remaining finding stands: `sender_is_slowed_to_the_rate_of_its_fan_out` still demands 600 deliveries per second and member instead of 700.

## Since ef3b2350

A third model, which wrote none of these changes, reviewed every change to an existing test, checker or test driver from ef3b2350 to 07a145a5, and the earlier ones that had no verdict. It read the diffs, and ran nothing.

### Weaker, without a sound reason

| Test | Change | Why it is not justified |
|---|---|---|
| sim: seeds with sealing (8e359c2c) | A holder scrubs a chunk every 200 ms instead of every second. A seed with 190 copies of about 100 bytes per holder had not repaired its damage within 120 s | It equals a limit five times as long, after a failure. The manual promises 256 KiB a second, but a holder reads one chunk of one copy, however small. The scrub should be paced by bytes |

The mutants `segments-7-rewrite-during-a-lookup-is-a-gap` and `keys-rewrite-during-a-lookup-hides-the-key` survive their scripted tests, with and without ed80059f (run by its author, both applied together).
The tests set two disk conditions at one instant, and the simulated disk sees a condition only at the next flush. So both lookups ran after the rewrite. Since 43de16c0, each test catches its mutant.

### Weaker, with a sound reason

| Test | Change | Reason |
|---|---|---|
| tests/history: `joined` | If another `joined` with the same first sequence and another ID follows it, it counts for the earliest membership that fits | The checker took it for the last one, and reported the next `joined` as a repeat. The missing `left` still needs a `long_absence` |
| tests/history: `long_absence` | It may stand for a membership whose events equal those of an earlier one that could be dropped, once per such membership | The events fit both. The second review has narrowed it |
| tests/history: refusals | A run with an upgrade accepts an `invalid_request` that names protocol version 5, also after the activation | Only the new runs with `previous_release` are affected. `test_rolling_upgrade.py` checks the activation |
| tests/history: devices | Paho is patched not to repeat a PUBLISH that it has released | MQTT forbids that repeat, and a server must take it for a new message |
| tests/history, black-box test and sim: workloads | New operations take a share of the random draws, so each seed gives another run | No old operation is removed, but the regression seeds may no longer reach the histories in which they failed |
| Black-box test | It does not damage `dashboard.token` | It spares the three other tokens too. A node refuses to start with a token that is not text, and says how to replace it |
| peer: golden files | The check that a sample prints the variant in its name exempts `None`, `Some` and their extended forms | An extended field does not print its variant. The bytes must still survive a round trip |
| sim: `CallsEnd` | A deadline is also extended if the process is killed while it waits for a core, and by a simulated stall of its event loop, of up to 100 ms | As in a pause, the process cannot answer. The stall's excuse is wider than needed, because it starts at the loop's last run. It can hide a missing timer, but only in the 4 seeds of 11 that have threads |
| sim: the size of a datagram | One to the sender's own IP address may have 8,192 bytes | That is the wire format's limit inside a host, and seed 7100247 sent such a probe. The limit of 1,400 holds for every other address |
| sim: the model of a group | A name whose prefix may have got a home site may start after the last sequence of any deleted group, at any time | The manual says so, and a reused sequence still fails. It is wider than needed, because it also covers the time before the command, and a refused command |
| sim: `BackupIsComplete` | It looks a name up in its home, and skips the sequences that the directory's floor for that home covers | Those belong to deleted groups, and the home's groups start above the floor |
| sim: the checker of segments | It does not audit the files of a primary if they have lost records of its state | No node serves such a copy. A restored backup must have lost none, and a new test checks the deliveries after such a loss |
| sim: `home_sites`, before they were committed | The timed sends have no idempotency key. The test under load demands its limit of every send after the first 200, instead of 99% of all | Only the lowered thresholds make keys wait for a holder. The new limit is stricter in the steady state, but no test limits the [first two round trips](home-sites.md#latency), which missed it |
| sim: `hole_among_the_locations_gives_no_gap` | It reads the outage 1 s after it has killed the holders, and not at once | A new leader of the controllers needs the primary's next report, and counts the shard as incomplete until then. The read only prepares the recovery, and the assertions are unchanged |
| controller: `hosts_that_start_one_after_another…` | It counts the controllers' leader as a primary, and demands 7 to 8 per host instead of 7 to 9. With the random placement, the leader's host had 6, which failed | Placement counts the leader too. Every other limit is as strict or stricter |
| sim: five tests with `start_slow_run` or `start_with_stalled_rewrite` | They first restart the controllers' leader until a replica leads | They delay the other hosts' disks by up to 5 s, and had assumed that the leader is not among them. No test combines these scenarios with such a leader |
| sim: devices; examples: the tests of the gateway | See the tables above | This review agrees with both rows |

### As strict, or stricter

| Test | Change |
|---|---|
| sim: `repair_yields_to_sends_unless_two_copies_are_left` | The limit of 80% is restored, because an urgent repair [reads from two holders](segment-repair.md#two-sources). It starts after the sealing, and a repair ends when every segment lists its copies |
| sim: the checker of features | It finds a state's entry by its sequence, and still compares every field elsewhere. It also checks timestamps, expects the chat group in a list, and gets up to 600 calls instead of 400 |
| sim: linearizability; the fixed seeds | A faster search with the same condition. The same 120 seeds run on four threads |
| sim: `successor_has_a_group_whose_name_got_a_home_site…` | Four shards and a later deletion, so that the group's shard is copied before it. A mutant depends on the test |
| tests/history: reads | It lists the required messages in one pass, and also checks backward pages and the counts |
| cli: `group_features`, `websocket`, `teams`; node: `cluster`; conformance: `test_features`, `test_scenarios`, `test_node_failures` | They expect the new fields `saved_at_ms`, `next_before`, `remaining_count`, `public` and `site`. Most accept any timestamp, which the checkers verify |
| transport: the test network | It sends in batches, as a node does, with the same assertions |
| Black-box test: transient messages | It collects each peer's joins and leaves once, with the same condition |
| controller: `lost_replica_goes_to_the_oldest_idle_process` | That rule is deleted, because it [broke rolling restarts](slice-operations.md#a-rolling-restart). `restarts_in_the_order_of_age…` tests its replacement |
| controller: `holder_is_not_removed_for_copies…` | The model's last replica of five no longer recovers its shard, which a real one cannot either. The assertion is unchanged |
| Three mutants of segments | They moved with the code, and name the same tests |

## The set-up of a split

`test_history_fills_disk_and_stays_whole_after_split` twice timed out while it waited for its split, beside the other scenarios. Five of its six busy groups hashed into one half, so the sixth alone had to make 8,000 calls a second.
The names now give each half three groups. The load and the assertions are the same. The timeout did not reproduce outside the whole suite, so this cause is inferred.

A first version had 16 groups, and a model found it as strict. In one of nine runs, the disk then refused sends at 57 MiB instead of 68. That was not traced.
By reading, a name's share is four times the free space, so 57 MiB means 14 MiB free. Dead rows and the log count as used until a compaction or a checkpoint, and the test stops at the first refusal. That is a guess, and was not reproduced.

## The last wrong answers

| Test | Change | Why |
|---|---|---|
| sim: seeds with sealing | The scrub's interval is a second again | It reads 16 blocks per interval, from as many copies as that takes |
| sim: `group_that_races_with_the_namespace_…`, `peer_with_a_stale_directory_…` | A creation that was first transmitted to the earlier range may, or must, end as unknown. Its repetition must give the earlier result | Executing it gave [wrong answers](home-sites.md#retries-across-a-move) |
| sim: `create_home_namespace` | It waits up to 400 ms until every running peer has the outcome | It returned before any peer but the leader knew it, which the command does not |
| `test_session_counters.py` | It demands the refusal before a restart, and at most one effect after it | [522](bugs/bug-522-counter-reused-on-other-shard.md) is a stated limit |
| `test_full_disks.py` | The small disks get 256 MiB before the upgrade | [346](bugs/bug-346-retry-acknowledged-with-one-copy.md) is an upgrade step |

## Since 07a145a5

A fourth model reviewed these changes, and wrote none of them except the last three. It read the diffs.

| Test | Change | Verdict |
|---|---|---|
| cli: `each_token_has_only_its_own_rights` (b574b4e7) | `api.token` need not be refused for `POST /v1/unread-counts` | As strict. That is an application's route. `monitor.token` must still be refused, and `team_rights` checks its right and prefix |
| `test_history_fills_disk_and_stays_whole_after_split` (d7d182dd) | Other names for the six busy groups | As strict. The half whose disk is filled now has the purged rows of three groups instead of one (hashes computed) |
| Black-box test (9034f348, 9b9bf25a, 45107c30) | Deletions replace 2% of the actions, and 10% in a history. New checks of backups, home sites and wills | Stricter. Each exemption applies only to a new operation or prefix. A deletion still leaves its message's position to the checks of delivery |
| Black-box test: skips (b69c03e1) | Two skips count as one if no client saw the first before the time of the second floor | Weaker, with a sound reason. It accepts a needless skip only right after another, in a group that nobody has observed |
| sim: `large_group_that_is_behind_is_repaired_by_a_few_multicasts` (e60673d1, b75fbb72) | Seed 1 made 103 fetches against a limit of 100, which was raised to 110. The limit of 100 is restored for each of three seeds, and their mean has a limit of 80 | Stricter. The raised limit hid [a fault](reminders-during-repair.md), which is fixed: 60 seeds give 0 to 33 fetches instead of 0 to 221 (simulated) |
| sim: two tests of `home_sites`; `create_home_namespace` | [See above](#the-last-wrong-answers) | Weaker, with a sound reason: an unknown outcome replaces a possibly wrong one, and the repetition is checked. On real processes, 40 of 40 creations right after the command succeeded |
| sim: seeds with sealing | The scrub's interval is restored | The unjustified change is undone. The new pause between passes is 8 s in the simulator, so no test covers its hour |
| `test_session_counters.py`, `test_full_disks.py` | [See above](#the-last-wrong-answers) | **Weaker.** Both were expected to fail, and now pass with an unchanged product. The first asserts the limit. The second avoided it, so its original case has been restored beside the new one |
| conformance: `test_slow_reader_buffers_a_bounded_amount…` (b6fdb73d) | It sends its 2,000 messages 50 at a time. As one burst, they were refused in 18 of 36 starved runs (run by its author) | As strict on the reader's window. **Weaker** in that it no longer demands that a burst of 8 MB is accepted, which is a known missed target |
| member: `shed_call_causes_refusals…` (1513e361) | A refusal also needs an overload of 4 s | It follows the product, and tests both sides of that bound |
| sim: `primary_on_a_starved_host_is_replaced…` (db294d5f) | Deleted without a reason | It still passed, and is restored (63c97ef0) |
| controller: `repeated_requests_for_admission…` (d05638bc); cli: `minority_continues_only…` (35878db8); two tests of the shard's multicasts (ffb42c33) | Ten repeating peers instead of one; a command without `--json`; a wait of 2 s for the new primary's budget | As strict |
| sim: two tests of `sealed_keys` (43de16c0) | The disk is healthy for 100 µs instead of for no time | Stricter: their mutants are caught. [Reviewed below](#the-reviewers-own-changes) |
| `test_incremental_backups_in_s3…` | It parses only the standard output. It had failed once on a second line in the merged outputs, probably the log of a repeated S3 request | The assertions are unchanged. [Reviewed below](#the-reviewers-own-changes) |
| sim: the checker of expired gaps | Within a gap that spans a skip, it checks only the sequences that a send can have, as the checker of subscriptions does | The same for every other gap. On such a gap it had [never ended](last-review-0.5.0.md#simulator-seeds). [Reviewed below](#the-reviewers-own-changes) |

### The reviewer's own changes

A fifth model, which wrote none of these, read their diffs. It ran neither the tests nor their mutants.

| Change | Verdict |
|---|---|
| 43de16c0, `sealed_keys` | As strict in its assertions, and the set-up now lets the first lookup finish, as the tests intend. It depends on the simulated read of at least 500 µs, which only the mutants guard |
| 29d34ae6, the backup's JSON | As strict on the result: a failed command or any other line on the standard output still fails. It no longer notices a line on the standard error, which nothing promises to be empty |
| f840eb09, expired gaps | Unchanged for a gap without a skip. Across a skip, it checks as many sequences after each observed floor as the history has calls. It omits those after a floor that no client saw |
| aa576500, the simulator's CPU model | No check changes. An iteration that restarts its process is charged too few key agreements, instead of underflowing |
| ffb42c33, two waits of 2 s | As strict. Both follow the product's new delay, and keep their assertions. The first also asserts that the senders multicast before it. Neither shows that the delay is as long as 2 s |
| 84e923d9, `test_full_disks.py` | The case of bug 346 has the steps, limits, assertion and marker of d7d182dd again. The case with added space is a further test |

## A state page that ends early

One black-box run on two hosts failed because two reads of a compact group's state had only the first 4 of 11 keys. The checker took every answer for the whole state, and ignored `next_after`.
The API ends a page early if a value is replaced and dropped while the disk is read, and the fifth key was replaced during both reads. **That cause is inferred:** the history lacked `next_after`, and 78,000 reads
beside concurrent writes on an idle cluster never ended early.

The client now follows `next_after`, and each page must have exactly the last values of the keys in its range. A page without `next_after` still needs all remaining keys, so a repetition with another cause fails again.
An independent review accepted the check of the first page, and asked for the further pages. That addition has no second review.
