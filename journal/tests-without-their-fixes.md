# Tests that were first run only with their fixes

Later changes prevent a revert of these fixes. So a model disabled each by an edit, at 995cfca, and ran the test that the bug's file names.

| Bug | Edit | Result |
|---|---|---|
| 105 | Session numbers start at 0 | Fails |
| 117 | The provisional generation is not compared; a sole voter queries no seed | Both tests fail |
| 120 | The wall clock is ignored | Fails |
| 208 | No comparison of imported rows is planned | Fails. The wait for that comparison has no test |
| 209 | An archived member is absent since clock 0 | Fails |
| 317 | A scrub pass takes in newer segments | Fails |
| 323 | The base of a scarce disk is droppable | Fails |
| 324 | The budget is the present capacity | The storage's test fails. The shard's was not run |
| 330 | A copy does not raise the base | Fails |
| 419 | The ack of a membership event confirms no notice | The connection's test fails. The member's were not run |

## Later fixes

The same was done for these. An edit of "the libraries" was made in all three at once. Each new test fails with the edit, and passes without it.

| Bug | Edit | Result |
|---|---|---|
| 140 | A group records no fork sequence | Both tests fail |
| 143 | The upgrade counts as a generation; no restore is located | All three tests fail |
| 148 | No join is checked; an update of the record loses the version | Both fail; the second fails |
| 150 | A named position shows no later event | Fails |
| 151 | The node sends no `cursors_confirmed` | Fails |
| 151 | The libraries name a confirmed cursor like any other | Passed, because its ack proves the loss. New case without the ack |
| 152 | The libraries send the ack of a confirmed cursor as a request | Fails |
| 154 | No later history is recorded | Fails |
| 155 | `shard recover` adds no `AcceptShardLoss` | Passed. New assertion in `a_forced_recovery_needs_the_blocked_epoch_and_an_intact_log` |
| 237 | No retry; no wait for the admission | Fails; `operator_command_waits_for_the_admission_of_a_node_that_answers` fails |
| 237 | A directory without its token is unused | Passed. New: `restored_directory_without_a_token_gets_the_whole_connect_timeout` |
| 249 | The restore is ignored | Fails |
| 313 | The pass over the holes is not delayed | New: `many_holes_are_assigned_to_the_copies_at_most_once_per_delay`. The other two changes only save CPU time, and have no test |
| 331 | No margin | Fails |
| 331 | No margin in the first 10 s | Passed. New: `new_copy_leaves_the_margin_at_first_although_every_holder_is_live` |
| 414 | A node gives the notice after 60 s without a drop. This stands in for the guess, which is deleted | Fails |
| 642 | A flush forgets the refusals; the close code ignores them; the libraries ignore `invalid_request` | Each fails |
| 643 | The node ignores `groups`; the libraries name none | Each fails |
| 644 | A call covers only at its result; a refused ack still covers | Each fails |
| 782 | The libraries resume with `takeover` only after one | Fails |
| 817 | No page is shortened; no reply counts as queued | Each fails |
| 817 | The peer executes an answered call | Passed. New: `repeated_call_is_not_executed_while_its_reply_is_unacknowledged` |
| 820 | The primary omits no member by itself | Passed. New: `member_that_an_answer_leaves_far_behind_is_omitted_from_multicasts` |
| 820 | Full buffers decline nothing | Passed. New: `fetch_of_a_backlog_declines_multicasts_once_they_fill_the_buffers` |
| 820 | A late multicast cancels the fetch | Passed. New: `late_multicast_keeps_the_fetch_of_a_backlog` |
| 820 | Slow answers decline nothing | Passed. New: `fetch_of_a_backlog_declines_multicasts_while_answers_are_slow` |
| 823 | One relay; no walk after a link gives up; a confirmed path is replaced | Each fails a test of the transport |
| 823 | No walk to an address that has timed out | Passed. New: `single_hello_to_an_address_that_has_timed_out_searches_for_a_route` |
| 823 | No walk at the fourth hello | Passed. New: `first_dial_finds_a_route_through_two_relays` |
| 823 | A reply searches for no route | Passed. New: `reply_to_a_routed_probe_finds_a_route_of_its_own` |
| 848 | Having nobody to ask ends the check | Fails |
| 861 | A loss of readiness is not recorded | New: `replacement_address_applies_once_after_a_loss_of_readiness_that_has_ended` |

The conformance tests of 642 and 643 run all libraries in one case, so their failure shows only that one of them needs the fix.
