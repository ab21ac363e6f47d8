# Tests that changed since 0.3.0 (891d658)

A model that wrote none of these changes reviewed the altered and deleted tests, checkers and mutants. It read the diffs, and ran only the tests that it restored or questioned.
It covers the commits up to 4bf5acd1. The restorations are that model's own work, and no other has reviewed them. Changes of signatures, imports and version numbers are left out.

## Unjustified

These tests are new in this release. Each limit was loosened after the test had failed or the product had changed, so each stands for a missed target.

| Test | Change |
|---|---|
| sim: `saturated_uplink_leaves_no_send_unknown` | A delivery p99 below 2 s became 80% of the deliveries. The p99 is 1.4 to 2.1 s (simulated), and no longer has a limit |
| sim: `sender_is_slowed_to_the_rate_of_its_fan_out` | 600 deliveries per second and member instead of 700 |
| `test_lag_of_three_members_shrinks_after_burst…` | A lag of 1 s within 60 s became a lag that shrinks by 0.5 s. One run had ended at 1.4 s |
| Two rehearsal tests (6a8a3487) | They delete the copy's `addresses.json`, with which `cluster recover` had reached the live node. The manual now asks for that, but the product has no guard |

## Weaker, and restored

Each passes in its restored form.

| Test | Weakness | Now |
|---|---|---|
| conformance: three tests of late and durable acks through a restore | They no longer demanded the `lost` gap | They demand it, with its range. Two still allow a repeat of the image's message |
| controller: `FaultInjector` | The restarts after an accepted loss were dropped | They run again |
| sim: `check_catch_up_without_copies` | 8,000 messages instead of 5,000 with the same limit per message allowed 60% more copies. The longer run is needed, because kept messages counted as copies | The same total: 4,736 bytes per message, for 4,405 at most (simulated) |
| Two tests of shared workers after a restore, and the ack of a page | They accepted a gap or an error, which the reuse of sequences had needed | Every send must arrive, and the ack must be saved |
| Black-box checker | It still accepted a shortened history after a full disk | That exception is deleted. One run with two quota faults passes |

## Weaker, for a reason

| Test | Change | Reason |
|---|---|---|
| Black-box checker | A `show` no longer precedes the later calls of its connection | The guarantees do not promise it. All other orders stay |
| tests/history | It accepts `idempotency_conflict` after a recreation, and `invalid_request` for receipts that can be gone | Both are documented, and it checks their causes. Every other rule of the earlier checker is there, and three are stricter |
| sim: linearizability | A repeated keyed attempt may report another call's send after later sends | The key decides a retry. The attempt still may not save after them, which a unit test shows |
| sim and black-box checkers | They accept skips of sequences, and the simulator a refusal of receipts in a skipped range | After one lost marker the simulator accepts any number of skips, so only scripted tests show that a minority causes none. The black-box checker allows one per reboot |
| sim: `NoticeOnlyIfAbsent` | It accepts `long_absence` after an accepted loss | A new check demands that notice |
| member: buffers of a blocked subscriber | 13 MiB instead of 4 | A member that is behind keeps the live messages |
| member: `unanswered_fetch…` | 9 fetches in 10 s instead of 8 | The timeout has no allowance for the transfer. The ninth is at 9.6 s |
| member: `timeout_with_many_queued_fetches…` | It bounds the fetches, and no longer the work of one flush | Fetches are not parked any more |
| `pipelines_are_not_overload`, the flood of one group, `send_messages` of websocket.rs | Shorter bursts, or a window | A backlog that keeps growing is refused now. The first two old workloads stay, as tests of those refusals |
| member: pipeline to a shared shard | 200 sends/s and a bound on the queue, instead of 1,625 to 2,125 sends/s | The fixed rate is gone. The new test does not show that the rate is independent of the distance |
| cli: `send_whose_client_has_gone…` | The client closes both directions | A half-closed request gets its answer now |
| controller: size of the directory after decommissions | 4 more bytes instead of 2, without the hash | One new version field, and a varint of random length |
| sim: `kept_message_is_not_delivered_after_its_purge`, and its mutant | Both were new, and are deleted | The script did not catch the mutant, so no test is known to cover that line |
| Scripts of 212, 228, 244, 516, 527, 636, 763, 769, 816 and 850 | They were expected failures, and now assert the documented limit or upgrade step | These behaviors are not fixed. The test of 850 checks after 15 s, for a stated time of about 10 s |

## As strict, or stricter

| Tests | Finding |
|---|---|
| The port of tests/known_bugs, regressions and network | All 43 known issues, 26 regression scripts and 13 network tests have a successor. Their limits, timing and workloads match, apart from the rows above, the successor secret, and 200 sends in flight in one set-up. The `--control` variants are gone |
| Disk pressure: shard, storage, sim, tests/retention | They demand refusals and whole histories. The deleted tests were of the deleted size estimates |
| Skips: member, sim, conformance, examples | They demand every send instead of a send or a gap. The tests of fork points are deleted with them |
| Successor clusters: cluster, controller, sim, cli, the model | They demand that neither side changes the other. The tests of `FindSuccessor` are deleted with it |
| Catch-up: live priority, turns of shared answers, standing queues | Deleted with their mechanisms. The scenarios of 818, 851, 858, 860, 864 and 865 keep their limits, and 852 stays a known issue with its own |
| member: `live_message_waits_for_one_turn…` | Six rounds of answers instead of one are needed to fill the sink. With one, the message arrives at once |
| sim: two tests of disks | Only the set-up changed, so that it reaches the state under test |
| Conformance: acks after a new subscription; clock tests; the chat's terminal | The old expectations were those of bugs 783 and 795, and of a drift bound of 0.1% |
| cli: dead and slow subscribers | Moved to the scenarios with both assertions |
| Mutants, CI | No mutant of 0.3.0 and no CI step was removed. This review ran no mutant |
