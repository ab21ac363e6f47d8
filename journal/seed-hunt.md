# Failures in simulator seeds from 11,000,000

## The linearizability search ran out of states

Seeds 9507518 and 11052604 were undecided after 2 million states. Both had many joins and leaves with an unknown outcome. The model keeps each
membership's first and last sequence, so every position of such a call among the sends was a separate state, and the positions multiplied.

The model uses these sequences only to compare them with the responses of later joins and leaves. It now erases those that equal no response
for that peer. Two models that differ only in such values accept the same calls, so no verdict changes.

| seed | states before | after |
|---|---|---|
| 9507518 | 3,408,097 | 4,848 |
| 11052604 | over 2,000,000 | 3,411 |

A higher limit would have decided the first seed, but the count grows with the number of sends to the power of the unknown calls.

## A `joined` event was never delivered

Seed 11084310: a group was deleted and created again while a member was cut off from its primary. Two messages of the new membership
reached it from their sender. Then came the status of the deletion, so it announced `left` and confirmed that to the shard. It exited
before the next status. Its new process got a cursor inside the second membership, and took that as announced. The application's last
event was `left`, although it kept receiving messages.

Only an unconfirmed leave makes a new process announce a membership that its cursor has entered. So a `left` that messages have overtaken now
waits for the status of the next membership, and is confirmed only once the application has taken the `joined`. Announcing every membership
in every new process would also do, but would add one event per group to each restart.

## A repeated `joined` stayed the last event

Seed 14055048: an application took `left`, sent an ack call, and subscribed again before its answer. The member repeated `joined`, and crashed.
Its earlier confirmation of the leave and the ack together let the shard drop the membership, so no `left` followed. The primary now takes a
confirmation only from a report whose own cursor covers the membership. Never repeating such a `joined` would also do, but the first may
have gone into a broken connection.

The review of that fix found two older bugs by reading.

- A status that crossed the last report made a new subscription repeat the membership. The member now skips what it has settled.
- A membership without messages, after messages that the peer was not owed, lay above every ack and was never dropped. It now needs only
  the confirmation of its leave. A replica of an earlier build keeps such an interval, which holds no message, until it is confirmed again.
  The first version of this fix failed 20 of 42,955 seeds: the cursor answers a repeated leave, so it must pass the dropped interval.

The next review found that the `left` before an empty membership, which equals that membership's own, confirmed both. A crash could then lose
its two events. The number of equal events that are still queued now tells which leave was taken, which replaces an earlier special case.

## Two peers of one host never caught up

Seed 14052543: both were marked down and equally far behind. Each pong showed a newer version, and made the peer ask its own host first.
The neighbor that was ahead came second, after a backoff that had grown beyond the ping interval, so its turn never came. The two now
alternate. The first fix gave the own host only the first attempt, so a neighbor behind a one-way link got all the others.

*Wrong guess:* that the [search for controllers](stale-directories.md) had missed another case. A trace of the messages showed otherwise.

## Runs

Each range ran once (simulated).

| first seed | seeds | commit | failures |
|---|---|---|---|
| 11,000,000 | 80,000 | 76316de | 11052604 |
| 11,080,000 | 80,000 | 0cff257 | 11084310 |
| 11,160,000 | 140,000 | 079c971 | none |
| 11,303,000 | 300,000 | 77a6900 | none |
| 14,000,000 | 120,000 | dbdbb70 | 14052543, 14055048 |

# Seeds from 40,000,000

Each range ran once (simulated). A count is that of the last progress line before the search was stopped. From 41,000,000 on, the seeds have the faults and checks below.

| first seed | seeds | commit | failures |
|---|---|---|---|
| 40,000,000 | 2,610 | 7abaeb28 | none |
| 40,010,000 | 3,393 | 7abaeb28 | 40013203: [bug 439](bugs/bug-439-hold-outlasts-dormant-member.md) |
| 41,000,000 | 10,932 | f3809393, with the simulator of dbf8fc55 | none |
| 42,000,000 | 18,833 | ebcfc9ba | none |
| 43,000,000 | 2,601 | 1c069885, before a rebase | none |
| 44,000,000 | 5,991 | fa5fd7e1, before a rebase | none |
| 45,000,000 | 10,192 | 05179552 | 45009819: [bug 144](bugs/bug-144-absent-majority-resumes-lost-history.md) |
| 46,000,000 | 4,219 | 2ffaa4f6 | none |
| 47,000,000 | 6,548 | 18c0b7fa, with a fix of bug 144 in which a sole controller pinged too | none |

**Seed 45009819** draws other faults on 2ffaa4f6, and passes for that reason only. Other seeds can fail as it did. After a forced recovery, the recovered nodes lost power, and the three absent ones started. They had a quorum and no record of the recovery, so they resumed the lost history and saved a send.
That was undone once the others were back, and the member got `long_absence`. The notice is true, but the checker models no second history under load. No node can detect that state while the others are down.

**Seed 8120582** fails on 4820dcf2 and passes on the next commit, 40f803ac, which fixed [bug 123](bugs/bug-123-undone-process-keeps-its-link.md). Its trace has that bug's symptom.

## Old images and lost histories on 11f5469

The faults of 82f6a560 were ported to the simulator of 11f5469, with that release's checker and plan of a recovery. Of the seeds 0 to 1,499, 23 fail, and none without those faults.

| Violation | With old images | With lost histories | With both |
|---|---|---|---|
| `Linearizable` | | 491 | |
| `NoCrash` (bug 117) | 316, 484, 644, 889, 1346 | | |
| `Progress` | 47, 155, 633, 750, 790, 1240, 1343 | 476, 603, 748, 786, 1087, 1090, 1220, 1375 | 501, 720 |

## What the faults and the checker lacked

| Omission | Change | Planted bug | First failing seed |
|---|---|---|---|
| An image was taken only by a kill, and the other nodes failed over while it ran | Half are snapshots of a running node, and the others may be paused | [Bug 133](bugs/bug-133-fork-outranks-committed-log.md) | 15 |
| A small disk was repaired before progress was demanded | `UnequalDisks` lasts until every backlog is delivered and freed | A full shard logs no acks | 181 |
| Any old leave excused a `long_absence` | After convergence, a peer that has confirmed everything must get none for nine periods | An empty membership is never completed | 5 |
| A purged message could be reported as expired later | It must have been able to expire before an operator's purge, and each sequence of a gap is checked | A history in a unit test | |
| Only scripts had failing writes and syncs of a fixed delay | Both are among the degraded disks | None | |

A simulated disk completes writes beyond its capacity, so only tests/regressions shows a deadlock at 0 free bytes. A seed loses its history before the workload starts, so only scripts check `lost` gaps.

An independent review of these changes found no weaker predicate, but two losses of coverage. `UnequalDisks` and failing writes set `was_disk_full` even if no disk fills, which excuses every `storage_full` of the run.
That applies to half of the seeds without a destructive fault. In those with `UnequalDisks`, the timeout for a healthy status also starts only after the deliveries.
