# A voter is one process

## Problem

Release 0.1.0 let a restarted controller vote under its old Raft ID, and [added a rule](controller-amnesia.md) for each way in which
a rolled-back disk then forked the directory. Every review found another. Its fault test accepted a stopped directory in 30% of its seeds.
The group also shrank with every failure, so an orderly shutdown of seven nodes left the only logs on the last two.

## Options

| option | outcome |
|---|---|
| More election rules | Not tried again. They edit a protocol whose proof assumes the opposite |
| Model-check those rules | Not done. Raft with rollbacks cannot be abstracted to leader completeness, which is what makes the model small |
| **A new Raft ID per process, and a separate recovery** | Chosen. [12 rules](../testing/model/rules.md), checked on 222 million states of a model |

## From the rules to code

The model leaves out who recovers, when, and how logs move. Each choice below removed a mechanism.

- **The member with the best log coordinates**, and the others defer. No log is fetched, and recoveries compete only while nodes see different
  reports. A test cuts one link to force that, with syncs of up to 400 ms.
- **The fence is the election.** The coordinator leads the first term without votes, and Raft's snapshots carry the start entry. Rules 2 and 10
  became one check: a snapshot replaces a log only if it names the process's current Raft ID, which changes at every fence.
- **Terms and votes are not stored**, since no voter outlives its memory. An election needs no fsync.
- **A fence waits** until no node reports a leader, the running voters are no majority, and every member has answered or a round has ended.
  Restarting the nodes one by one sends none.
- **A removed member never stores the commit of its removal.** It may hold the best log, and only a member can lead. Found on paper.
- **It erases its log** once an entry after the removal has committed. The model keeps logs for ever, which would leave 12 MB in the memory of every former
  controller. Safety tolerates any number of empty disks, and by then a majority has stored that the old set is over.
- **The same member answers `status`** during an outage, with silent members as down. Otherwise the floor of five would have made status fail after three failures.

`--accept-data-loss` is outside the model. It drops the absent members, and [restores the directory](directory-lineage.md).

## Wrong guesses

- *A log from before the final ID counts as empty*, as rule 12 says. Then two nodes that restart while the second is being added block, with no disk
  fault. Such a log counts as intact and is never the best, which spends the one tolerated rollback. Found on paper.
- *It is at least known to be rolled back, so an operator cannot vouch for it.* A learner that merely missed the change has one too, and the command did nothing (1 of 1,500 seeds).
- *It is useless.* If the others are erased, it is all that is left, and nobody reported the outage (2 of 1,500).
- *The command line can ask through the client library.* That waits for a session, which a node without a leader cannot issue. Only real processes showed it.

## Costs

- A cluster of up to five hosts counts a lost host until an operator decommissions it. Five nodes no longer survive three failures that come slowly.
- A restart of one controller takes four log entries and a snapshot. With two nodes, every restart is a recovery.
- A sole voter's old image leads again at once, where 0.1.0 sometimes waited. The peers' [lineage check](directory-lineage.md) contains it.

## Evidence

Simulated. `reconfiguration_faults` now demands that every seed ends with a settled cluster, and allows a command only beyond the documented tolerance.
Of 4,500 seeds, 3,076 settle by themselves, 301 need the command and 1,123 need accepted data loss. None forks or stops.

Nine bugs were planted. Seven are in `testing/mutants/mutants.toml`. A fence without a majority is caught only by a unit test, and a
provisional log that competes with a final one by no test, because a second check also prevents it.

The simulator then found an outage that those seeds had missed. A leader committed the end of a joint change, told nobody, and restarted.
It saw a running majority and waited, while that majority needed its old process. A majority that elects nobody for 5 s is now fenced too.

## Two outages after several disk faults

**Only a superseded log was left** (seed 39000552). A learner had missed the change that created the final ID, and both voters lost their logs.
`find_coordinator` skipped such logs, so nobody reported the outage. They now rank last, so any log yields a coordinator. The script showed two
further faults on that path: nodes that knew the final ID ignored the coordinator's fence (by reading), and the new leader refused them as diverged
because it published the ID after their admissions. No rule changed: all of this needs `--accept-data-loss`, which the model excludes.

**Three voters became four** (seed 39010020). The leader committed the end of the joint change, and 0.5 ms later it was erased and the others
restarted. None had stored that commit, so rule 9 also read the old three voters, who tolerate no empty disk. The outage was reported, and the command
recovers without loss. The test's oracle took a commit index that was *sent* for one that was *stored*. But `status` made the same mistake.

| option | outcome |
|---|---|
| Skip the outgoing voters once the joint entry is known to be committed | Rejected on paper. raft-rs changes its quorum when it applies an entry, so a new leader that does not know of that commit still commits with the old voters alone, and a recovery would miss the entry. It also only moves the window |
| **Answer `status` only once a majority has stored the configuration's commit** | Chosen. It delays an answer by one sync. A script erases the leader at 60 instants of the change |

Afterwards 20,200 fresh seeds passed, 10,000 of them with one further fix: an operator's removal also waits for that commit. It was checked only against the
incoming voters, so decommissioning the leader during a joint change could leave the outgoing ones without a majority.

## The founder's image from before its second node

It had the cluster's `cluster_id`, so old cursors skipped its messages. Unless `--replicas 1`, a founder alone serves nothing, so each of its starts now
takes a new ID, until the final ID exists. Teaching the three clients the final ID was not built. The price: a client of a founder that restarts
while still alone must connect anew. An image that rejoins the real cluster closes its connections, so that their clients check the ID.
