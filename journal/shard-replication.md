# Shard replication

## Problem

A shard must survive 2% churn a minute, restarts on old and empty disks, and splits. The starting design was a
primary-backup log with controller-issued configurations. It left open how logs are repaired, who drives a
reconfiguration, and how a backlog moves. Every extra path is a place for a rare bug, so each choice below was made for
the smallest number of paths. The options that lost were rejected on paper; none of them was built.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| When is an entry applied? | At commit, with a speculative overlay for validation; or at append | At append. One copy of the state, and the primary validates against it. Outputs wait for the commit instead. |
| A replica has entries that the new primary lacks | Truncate and undo; or replace its copy | Replace. An applied entry cannot be undone, so there is no truncation code at all. Recovery waits 150 ms for every live replica and picks the longest log, which leaves only a deposed primary to be replaced. |
| The appointed primary does not have the best log | Pull the missing entries; or resign in favour of the holder | Resign. Data then flows in one direction only. It costs one more controller round trip. |
| When does a replacement join the write quorum? | After the state and the tail, with the backlog tracked apart; or after everything | After everything. During the copy N = W = 4, so every entry is on all four survivors and one of them suffices for recovery. The shard is lost only if all five replicas go within one copy, which is the backlog's loss rate in the two-phase design too. The cost: no spare backup for latency during the copy. |
| Is a promise to an epoch durable? | Fsync it; or keep it in memory | In memory. A configuration names incarnations, so a restarted process cannot acknowledge for an old epoch, whatever it has forgotten. This removes one fsync from failover. |
| A change of members under the same primary | A new epoch with a fence; or joint quorums | Joint quorums, so that losing a backup stalls nothing. The primary proposes only when the new quorum already holds everything committed. |
| How does a shard split? | A log entry and a data copy; or a new epoch for each half | A new epoch for each half, with the parent's configuration. Row keys start with the group's hash, so no row moves, and each replica splits its memory when it first hears of a half. Ordinary recovery does the rest. |
| Who deletes a surplus copy? | The replica, on the controllers' word; or the primary | The primary. See the wrong guesses. |

## Wrong guesses

- **Deleting a copy when the controllers' record omits the replica.** A target can be removed while the primary's
  proposal that names it is in flight. The replica deletes its copy, the proposal is activated, and an idle shard never
  notices that a member is empty. Only the primary knows its proposals, so only it sends `Release`.
- **Refusing without a log entry.** A delayed duplicate of a refused call could then succeed, so "refused" would be
  false. Refusals are entries, which also stops a deposed primary from giving them.
- **Duplicate detection per group.** A call for a group that does not exist has nowhere to be recorded. It is per shard
  and sender.
- **An empty disk is always visible as empty.** A deposed primary can fill it with an old copy. Each configuration
  therefore records a position that all its members had reached, and a log before it does not count.
- **One trim point per group.** One peer that left with a message unacknowledged would pin every later message for a
  day. The retained set is a list of ranges.
- **Stamping each entry with the primary's elapsed time.** A shard that cannot commit would then expire messages for
  members that had no chance to progress. Only tick entries advance the clock, and a tick waits for the previous one to
  commit.
