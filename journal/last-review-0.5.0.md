# The last review of 0.5.0

A model that had written none of the code repeated the reproductions of earlier bugs, checked the upgrades, and read the last changes. [The recorded check of the promises](last-check-0.5.0.md) is separate, and so are [the verdicts on changed tests](changed-tests-0.5.0.md#since-07a145a5).
Every result is measured, in one run unless stated, on 32 cores that other work mostly loaded to 80 or more.

## The reproductions

225 scripts from the earlier bug hunts ran on d7d182dd. They are not in the repository. 202 hold as written.

**One showed a bug.** An early image of the first node exited with 78 in 4 of 58 restores. It is [fixed](bugs/bug-117-founder-image-exits-as-superseded.md#the-other-order).

14 hold after an adaptation to a documented change:

| Scripts | Why they failed | Adaptation |
|--:|---|---|
| 11 | A restore or an accepted loss needs a successor's secret | Every node gets one before the command. Four scripts also accept a `lost` gap that covers no saved message. One counts its messages instead of subtracting sequences |
| 2 | Their WebSocket clients took a pong for an answer | They skip it |
| 1 | `init --wait-for-seeds` waits for an answer, and its only seed was itself | The pod with an IPv6 address is not the founder, so this no longer covers `init` |

The two scripts of restores that had failed at 891d658 now get every message of their backups. They count each `lost` gap as a missing message, which may be what they reported then.

Eight no longer apply:

| Script | Why | What covers it |
|---|---|---|
| `send_refused_while_histories_fill_quota` | [Disk pressure drops no history](disk-pressure.md), so the refusal is right | tests/retention/test_history_on_full_disks.py |
| `replayed_hello_gets_reply` | A stated limit | tests/access_control/test_replayed_hello.py |
| `acknowledged_later_event_does_not_end_long_absence` | Its set-up needs a needless notice | tests/notices/test_long_absence.py |
| `dropped_generation_reuses_sequence` | A primary with stalled reads hands over | tests/exactly_once/test_reused_names.py |
| `sequence_floor_diverges_after_split` | Retained messages cause no split | `row_of_a_deleted_name_does_not_depend_on_the_sequence_floor_of_the_replica` |
| `restart_deletes_extra_replica` | The extra replica is deleted | |
| Two of the gateway | That example is deleted | |

Through nginx 1.22, none of 40 sends on a pooled connection got a 502. The member of a busy group had a lag of 0.9 s after its listener's restart, where it once had 25 s.

## Upgrades

| From | The black-box test with kills, at 2d360403 | tests/upgrades, at d7d182dd |
|---|---|---|
| 0.1.0, 0.2.0, 0.3.0 | Passes for each, with a backlog across the restart | A backlog above the default seal size is sealed and delivered, for each |
| 0.4.0 | Passes, node by node | Forth and back in any order, and with sealed segments |

## Mutants

The runner caught all 27 `segments-*` mutants and both `keys-rewrite-*` ones, at about 43de16c0. The six that have no script needed 7 to 21 seeds.

## The last changes

Reading the product's changes from d7d182dd to bf56deb7 showed no loss and no wrong answer. Those that looked risky ran on real processes:

| Suspicion | Run | Result |
|---|---|---|
| A slow primary that is replaced without its help loses or reorders sends | Four runs of the black-box test with 9 to 16 nodes, at 2d360403, 2e82b801 and 1e5d9251. Besides its kills, drains, loss or home sites, one or two nodes at a time ran for only 8 ms in every 150 to 700 | All pass. The starved nodes come with refusals, 2,204 as `overloaded` beside 104,000 acknowledged calls in the first run |
| Any of the changes, under all default faults | Three runs of 90 to 120 s, one at each of those commits | All pass. The last saved 291,162 messages through 147 fault steps |
| 0.4.0 cannot read the manifest's new byte | A rolling upgrade with replacements and drains, at 2e82b801 | It passes. By reading, 0.4.0 ignores that byte |
| An erasure that resumes after a crash never ends | Three crashes among 900 deletions | It ends, and all deliveries are right. Each node rewrote all its 86 MiB of rows one to three times |
| A creation right after `namespace create --site` ends as unknown | 40 times, half of them on another node | All succeed |
| A stopping primary that waits for the controllers delays sends | SIGTERM under load on 2 to 7 nodes, also with a paused leader, before and after 3d2fbfb1 | No send failed, and the longest waits are alike. On 7 nodes, 1 of 45 stops took 3.1 s instead of under 0.4 s, which was not traced |

Not tried: each repair for all members of a large group restarts its report timeout, so repairs without a pause would postpone its reminders.

## Simulator seeds

2,400 new seeds ran with overflow checks: 1,200 at 1e5d9251, and 1,200 at bf56deb7. None broke a promise. Two showed a bug of the simulator, and both pass since its fix:

| Seed | What happened | Cause |
|---|---|---|
| 29277544114922 | It never ended | An expired gap spanned a skip, and the checker went through each of its 2^47 sequences |
| 77120033451262 | An overflow | The driver subtracted a count of key agreements from that of a process which had just restarted |

## The README

In a new clone of 62073c1e, `cargo run --profile demo --bin listcast -- demo` passed after 86 s, with the crates already downloaded. `cargo test --workspace` was left to CI.
