# Purges, retention, absences, drains and decommissions in the seeds

**Problem.** Five of the 13 faults of [the independent check](rebuild-check.md) were in these features, and only scripts covered them. A peer that was
silent for seven retention periods was exempt from delivery. `long_absence` was decided in the node, next to the wall clock and a file, so the
simulator could not run it. All figures are simulated.

## Decisions

- **The ordinary groups get these calls**, not separate ones as with history and presence. The known bugs needed a deletion, a new group of the same name
  and a purge together.
- **Settings and purges are steps of the sequential model.** A summary must show the model's settings, stay within `max_bytes`, and retain nothing that was
  purged. `storage_full` needs a `max_bytes` and a message, unless a disk was full. A member list must be the model's, dormant members included.
- **A decommission is a step with an unknown result in every group.** It may repeat, as the operator does. After the faults, no group may list the peer or retain anything for it.
- **Expiry is checked against every period that can have applied**, each with the times between which it can have. The rule now judges the last message
  of a gap. Judging the first, it accepted a gap that reached up to the head.
- **A skipped message or event needs a `long_absence`** that the application read after the membership's end, and seven periods.
- **Drains must succeed**, given three remaining hosts, at any replica count. The disks are then deleted. Live peers are decommissioned as fast as the controllers allow.

Not exact: `max_bytes` is compared with the shard's own `retained_bytes`, and only while the name has inherited no message. A refusal below the limit passes, because
the shard sees acks late. Dormancy does not require that the node was down, which no application sees. A needless `long_absence` is caught only in a peer's first six periods.
A decommissioned peer never returns.

Each of 26 planted bugs is caught: 22 by seeds, all but one within 400 and that one after 1,271, and 4 by scripts. Two survived at first, and each showed a gap: see below.

## What it found

| Fault | Rate | Fix |
|---|---|---|
| A hung application that had rejoined a group counted as caught up, and lost the earlier membership with no notice | 3 of 1,260 seeds had the symptom | Any unacknowledged leave counts |
| The ack of an event from before `long_absence` confirmed it unread | Reading | Only the ack of a later event does |
| No notice if the retention had grown since the drop | Reading | The directory keeps the shortest period since each version, and the node stores its version |
| An unconfirmed notice stood for memberships that ended after it | Reading | It repeats before those can be dropped |
| The controllers refused for ever a proposal whose new member had just been decommissioned | About 1 of 200 | They accept any index that has existed |
| Two allowed decommissions took the majority of the outgoing voters of a joint change, for good | 5 of 4,000 had the symptom | A decommission waits until the change is stored |
| A drain never ended if the draining leader kept its own replacement, on the same host, out of the controllers | 1 of about 15,000 | A drain hands over the leadership first |
| A node with no controller log and a new address never became a controller, because the leader asked the address of its earlier process | 1 of about 25,000 | The leader also asks the address in the directory |
| Messages that were appended during a stall got the clock of its start, and expired early once `retention_ms` was shortened | 1 of about 60,000 | The clock advances before each entry, within the same limit per stall |
| A restarted node counted as caught up while the shard that owed it a notice had no primary | 1 of about 30,000 | Every shard must have had a primary at two successive checks |

The last fix is not exact: a primary may be dead and still listed, if the controllers are down too. At the default retention that must last for ten minutes after a node's start.
Asking every shard would be exact, and cost each node a call per shard every few days.

## Wrong guesses

- The first fix confirmed the notice once the member's acknowledged position had passed a later event. The shard raises that position itself when it drops
  a membership, so the drop confirmed its own notice (1 of 900 seeds). The connection now watches the acks.
- The checker first required seven periods under a setting that still applied at the send. A dormant member stays dormant when `retention_ms` grows.
- A cluster that ignored a longer retention survived, because the old period counts until every node has the new one. A confirmed change must now have taken effect by the end.
- A drain without its check of the copies survived 1,500 seeds, because the shutdown that follows copied the small backlogs. Half of the drained nodes are now killed instead.
- More failures were errors of the injector: every seed node erased, or decommissioned; a drain that left two hosts; and replaced peers that count again once a cluster shrinks.

## Seeds 53000076 and 54001186

In both, a primary paused, and its backups were decommissioned before it was marked down. Then it was decommissioned itself, unchecked because it was down, and the shard was lost.

| Option | Result |
|---|---|
| The injector pauses no peer during several decommissions | Hid the fault. Removed |
| Refuse the decommission of a shard's last complete copy | Covers both seeds, whose read quorum is 1. With 3 replicas and a write quorum of 2, the same steps left one log of three, so only a recovery with data loss remained |
| Also refuse it if the other members, down ones included, would be no quorum | Chosen. Only a forced recovery gives up a needed log |

## Seed 33403328

At fa37467, 47% loss delayed the commits by seconds, which the primary took for a standing queue. With more than eight senders in it, any pause up to
4 s was allowed, and this cluster had nine. An instrumented replay shows a pause of 4,000 ms in the reply that peer 0 got at 13.2 s, so it refused its own call at 15.8 s.
9299736 limits the pause to 8 ms per queued sender, here 72 ms, and `late_commits_pause_many_senders_but_not_a_dozen` tests that. A pause can
still cause a refusal by itself after a queue of more than 62 senders, for at most 3.5 s after the last reply.

## Weakened tests

| Test | Now |
|---|---|
| Silent peers were exempt | Restored, as above |
| Flipped bits, only at the first match | Restored. The padding varies, so the parity no longer repeats the marker |
| At least one fetch after dead senders | Stays 0, which is the best result and occurs. The bound on repair multicasts shows that the repair ran |
| 90% goodput at twice the capacity | Restored with the original cases, which have one sender: 100%. The case with 1,000 senders and 70% is an addition |
| The controllers' seeds spare the last fault-free voter | Stays: without it no copy of the directory exists |
| At least one idle datagram a second | Stays 0.5: an idle peer has 0.8, and the bound only shows that the counter works |
