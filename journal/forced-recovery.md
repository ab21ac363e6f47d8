# Recovering a shard whose disks are lost

## Problem

A shard with too few intact logs refuses until the missing ones return. With 3 replicas and a write quorum of 2, one erased
disk and a restart of the others is enough, although the two remaining logs then hold every acknowledged entry. The shard
cannot know that neither of them is an old image. The operator can, and had no way to say so.

## Options

1. Recover automatically after a timeout. A long partition would then lose data without anybody's decision.
2. A flag in the assignment that makes the primary skip the recovery rule. It changes the controllers' stored format, and
   adds a branch to the rule that the model check covers.
3. **The controllers narrow the active configuration to the members with an intact log, and appoint a new epoch.** The
   ordinary rule then passes. No stored format changes.

## What narrowing alone gets wrong

These came from reading the recovery rule, not from a failed run.

- A narrower configuration has a smaller read quorum, so the new primary could adopt its own log while a better one is
  slow to answer. The `Blocked` report therefore names the holder of the best log, and that process is appointed.
- Requests to the controllers are repeated and may be delayed. One that named only the shard could hit a later outage, so
  it names the blocked epoch too. A copy that arrives after the first has taken effect is answered as `unknown`.

## Not done

After a real loss, sequences are assigned again, and a member that is ahead skips the new messages. Advancing every
group's sequence past the lost ones would need a new log entry and a new kind of gap notice, and the shard does not know
how far to advance. The operations guide has the manual step. Measured with real processes: after two messages were lost, a
member that kept running skipped the next two, and one whose node was restarted first received them.

## Asking the running nodes

The command gave up an awaited peer after 6 s without a change, or 15 s from 256 peers on. With 150,000 peers, a storage node repeats its request for admission only every 30 s, and may then download the directory. So a running replica could be given up (by reading).

| Option | Result |
|---|---|
| A timeout above the longest backoff | Every large recovery would wait a minute, and a download has no bound |
| The command's node contacts the peers | It could not admit them, and only the leader hears their own requests |
| **The leader pings each awaited peer at its last address, while a status that may lose data is queried** | A storage process answers before its admission, and repeats its request at once. No loss is accepted while one has sent anything within 5 s |

The pings go to at most the awaited peers of 64 shards, twice a second, whatever the size of the cluster. The timers remain as the timeout of that question.
A node with a new address gets no ping, and is protected from its first request on. A replaced replica that the controllers no longer know is not awaited, and still has only the 12 s of [bug 259](bugs/bug-259-recovery-ignores-newer-replaced-replica.md).
On ten real nodes, a running replica that knew no controller was given up with 10 of 20 messages, and is now found (`test_forced_recovery_asks_a_running_replica_that_reaches_no_controller`). No forced recovery has run with 150,000 peers.
