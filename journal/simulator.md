# Simulator and model check

**Problem.** The promises must hold under any mix of faults, and a failure must be reproducible. All figures are simulated,
except CPU times, which are measured on a shared 32-core AMD EPYC machine.

## Decisions

- **Checkers see only the applications' history.** Reading shard state would have been easier, and would share the shard's mistakes.
- **Direct checkers and a linearizability search.** Direct ones give a readable failure, but must skip whatever an unknown join,
  leave or delete makes ambiguous. An observer in every group would reveal each message, but keeps groups from ever being
  empty. The search needs neither: known sequences fix the order of most sends, and reads are taken greedily.
- **Progress is demanded only where a recovery exists.** Computing that from the configurations would copy the protocol into the
  test. Instead most runs start each destructive fault from a healthy cluster; the rest check safety, and delivery if the cluster says it is healthy.
- **Planted bugs are text replacements in a copy**, so the product has no switch that breaks it. The script fails when a pattern goes stale.

## What the simulator found

| failure | rate | cause |
|---|---|---|
| a restarted peer stays "marked down" | about 3% of seeds | it accepted the admission answer meant for its predecessor, so two processes had one endpoint |
| a busy loop on a full disk | 1% | the checkpoint timer stayed due while a checkpoint ran |
| a shard never finishes moving | 0.3% | with one replica, a target on the same host could not join |
| an acknowledged message repeats | 2 in 2,000 | an ack that came before the group's status was forwarded and forgotten |
| a shard refuses for good | 1 in 10,000 | its primary resigned just before its only successor died, and nobody was appointed |
| the controllers lose their majority for good | 8 in 50,000 | with one of three voters dead, the leader removed a paused one, which then committed its own removal |
| a founder forks the directory | 1 in 50,000 | rolled back to its `init` image and cut off, it elected itself |

The last is only mitigated: such a process restarts once it hears from the real group. Until then it cannot tell itself from a new cluster.

## Wrong guesses

- Short runs never reached the checkpoint thresholds, so the row store was barely exercised. Storages now report inflated sizes.
- "Trust a restarted replica" survived 3,000 seeds: old images were from earlier configurations, so they were recognized, and the other
  replicas always answered. With recent images and a paused third of the peers it fails 3 of 2,900 seeds. The same change exposed both controller bugs above.
- "Accept a call of an older incarnation" survived 3,000 seeds and is not in the script. The likely reason is that the transport drops such a call first; that was not confirmed.
- In the model, activating a stale epoch is harmless while the compare-and-swap on the configuration remains, so the planted bug removes both.
- The first model let a primary replicate only to processes that its assignments named. The code also follows restarted members, and without
  another rule a deposed primary then overwrites a newer log. The rule is that a log implies a promise to its last entry's epoch; the model now has it.
- The search can explode. Seed 21848, with overlapping disk losses and many unknown membership changes, is undecided after 2 million states.
  Neither a limit of 40 million (stopped after 80 s) nor trying the fewest unknown changes first (stopped after 60 s) decided it.
  The seed has since shifted, and three older commits do not reproduce it. The search now skips a state that differs from an expanded one
  only in more decided unknown calls. Pruning can fail a valid history, but cannot pass an invalid one. With both searches on 22,000 seeds,
  every verdict agreed, and the largest search fell from 39,625 states to 18,172. That is too little to promise that such a history is now decided.

## A second range of seeds

One clean range of 100,000 seeds did not exhaust the bugs. After the speed work, 97,856 seeds from 1,000,000 found two more, both now
in `crates/sim/tests/seeds.rs`: in 1038454 a shard stayed blocked, and in 1028663 two rolled-back controllers elected a leader. Seeds
1087560 and 1011051 were undecided. The range was repeated after the fixes; `docs/testing.md` has the result.

## Membership events

The checkers ignored `joined` and `left`, so a shard that forgot an unannounced leave passed every seed. `MembershipEvents`
catches that planted bug in 10 seeds. At first it did not demand the `joined` of a membership without a message, which a failover
could lose. Since the [audits](membership-audit.md), it does.

Three new ranges, of 80,000 seeds in all and on different commits, then gave four failures:

| seed | cause | change |
|---|---|---|
| 24,942 | The checker: it tried every order of about 40 unknown sends before one read | It drops a state whose last sequence exceeds that of a pending read; 72 s became 0.7 s |
| 101,174 | A second subscription repeated `joined`, an ack settled the interval, and `left` was not repeated | Repeating a `joined` withdraws the confirmation of its leave |
| 114,683 | A delayed report of a full disk was applied after its revocation, so the peer got no replica again | A peer repeats its condition after a confirmation of an earlier one |
| 109,440 | The founder's log was cut back to its start, and it was partitioned from every peer | None: the fault model excludes it |

Both fixes left a smaller race, which no seed has shown. Each now has a unit test.

- A cursor report that is in flight during the new subscription lets the shard drop the interval. The member then announces the leave
  itself, but forgot it if that subscription ended too. It now keeps a `left` that was queued and not taken.
- A delayed condition is applied last, and its confirmation is lost. The guess that a counter in the condition closes this was wrong:
  a new leader would not know the counter unless it were replicated. Instead a peer repeats a changed condition after 3 minutes, and
  whenever the time since the change has doubled: 18 requests in a year.

## One simulator for faults and for scale

`listcast-scale` had its own event loop, network, disks, application and checker. Its application bypassed the connection and the client, and its checker
knew neither acks nor membership events. Its scenarios are now `listcast-sim fleet SCENARIO`, with the same options. Older entries name the old command; a8d5a69 has it.

- **The fault simulator got workers**, which advance through time windows of one link latency. A seed has one worker, and 60 seeds gave the same counts of datagrams,
  calls and deliveries as before the change.
- **Applications write to a journal per worker**, which is merged into the history in time order. Starting all calls at the windows' boundaries would have needed
  no journal of starts, but would have batched sends that a fleet does not batch.
- **The checkers index the history by group and peer**, and are then about linear. The search for an order stays quadratic, so in a fleet it skips a group with over 1,000 calls and members.

| Scenario (measured, one run each on a loaded machine) | Old: CPU s, MB | Merged |
|---|---|---|
| `traffic`, 3,000 peers, 60,000 groups | 65; 1,430 | 89; 1,889 |
| `large-group`, 15,000 peers, 4,000 members | 54; 693 | 68; 1,170 |
| `large-group`, 150,000 peers, 40,000 members, 20,000 groups, 1,000 sends/s | Not run | 495 (334 s on 3 threads); 8,070 |

The simulated figures agree closely: 14.9 and 14.5 datagrams per send; a p99 of 152 and 153 ms over three sites. An fsync now varies around 1 ms, reads take time,
and a restarted peer has its stored directory. The history takes 128 bytes per delivery, so a minute at the reference fleet's peak would need 38 GB (extrapolated).

The test of 520 simultaneous senders failed in the old simulator and passed in the merged one, with 375 and 6 fetches. Other seeds gave up to 319 there too, so the product had
regressed. With its fix, six seeds give none, and the test runs three.
