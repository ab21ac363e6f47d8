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
