# Leases

## Problem

A replaced pod stayed in its groups for good. After 12 replacements, a room with a `max_bytes` of 1 MiB refused 1,497 of 2,513 sends. The directory drops a peer after ten minutes, so an operator's cleanup job could not even list it.

## Options

| Option | Finding |
|---|---|
| Each shard expires its absent members | A shard sees an absence only per group, and 1,000 shards would decide at different times. The returning peer could not be told once |
| The peer renews its lease with the controllers | 150,000 heartbeats for what the failure detector already knows |
| A deadline in wall-clock time | A clock step or an outage ends every lease at once |
| A timer in the leader's memory, as for the removal from the directory | It is never early, but a peer expiry of seven days would never end in a cluster whose leader changes weekly |
| **A table of absences and a clock in the controllers' state** | Chosen. An expiry is the existing decommission, so the shards needed no change |

## Rules

1. The clock advances only between two batches of one leader that are at most 2 s apart. It is saved with every batch, and at least each minute while a peer is absent.
2. An absence that began before an outage could have ended during it. So after a new term or a longer gap, nobody expires for its period, up to a minute, and for the longest backoff of an admission.
3. A margin of 3 s covers the admission of a peer that returns at the last moment. A peer whose request is queued does not expire.
4. An operator's decommission ends a running process, and an expiry must not. Only the leader knows which it was, so a process that finds itself removed now always asks.
5. Controllers of release 0.4.0 would ignore a lease. A leased process therefore announces only protocol version 5, and the existing check makes it wait for the activation.

The controllers keep each decommission, to tell the peer if it returns. At 50 expiries a second, that is 4.3 million records a day. So they forget the older half at 262,144 expired peers, and keep one version.
A returning peer without any record counts as expired at that version. The cost is that a forced recovery of a shard does not repeat a forgotten expiry.

A storage peer does not expire while it has a role or counts toward the replica target, because failures must never lower the target.

## Leased keys

The removal of a key takes a sequence, and the rule for skips needs one log entry per sequence. So the end of a membership only marks the keys, and the primary logs one removal for each, also after a failover.
A second entry that marks a send as leased was rejected: a failover between the two would leave a saved key without its lease.

## What absent peers retain

Each primary scans its groups every 5 s or more, and reports a sum. The first version kept that timer in an empty shard, which a test of idle shards caught. A query to all shards for each `status` was not built, because the dashboard polls it.

## Results

| Test | Result |
|---|---|
| 2,000 peers, of which 1,000 are killed at 50 a second, with a peer expiry of 5 s (simulated, one seed) | The last one has left every group 9.75 s after its kill. At most 43 decommissions are unfinished. All 9,916 sends are saved, with a p99 of 7.4 ms |
| A lease of 4 s after SIGKILL, SIGTERM and SIGSTOP (measured, `tests/leases`) | The peer has left its groups, and its key is removed, after more than 4 s and less than 19 s |

The first scripted tests waited for the peer to appear in the directory's list of decommissions, and never saw it: an idle cluster empties that list between two polls.
