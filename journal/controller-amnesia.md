# Controllers that restart on an old or empty disk

These rules were those of release 0.1.0. [A voter is one process](process-voters.md) replaced them.

## Problem

Raft assumes that a disk keeps what it confirmed. A voter restored from a backup can vote twice in a term, acknowledge a
deposed leader, or help elect a candidate that lacks a committed entry. It cannot tell that its disk is old.

## Options

1. Trust the disk. One rollback can fork the directory.
2. Always rejoin as a learner. Safe, but a cluster that restarts as a whole has no leader to enroll anybody.
3. **Rejoin as a learner if there is a leader; otherwise elect with a larger quorum.**

## The rules

- A process is *current* once it has applied an entry of its leader's term. An election needs a majority of current
  voters, or one vote more than a majority (at most all). Granted votes are withheld from raft-rs until then.
- An empty disk is the extreme rollback. It votes without state, and an election counts one such vote at most, and only if
  the other votes overlap every majority even after a rollback. A disk that is known to be old, and not erased, votes as the one
  rollback. So does an empty one with `--force-controller-vote`.
- An erased voter stays empty until it has an entry of the term in which it received its snapshot. A forced vote ends when the
  process is current.
- If the candidate's log has an uncommitted membership change, its votes must also be a majority of the next group, and overlap
  every other one without counting empty disks and one restored disk. A learner that the change promotes is asked for its vote.
- A process that is not current follows only a leader that knew its run ID before the campaign began, or that enrolled
  it. Any other leader gets a notice, removes the member, and may enroll the peer under a new Raft ID.
- A removed member records its ID, so that its erased log is never taken for a lost disk.
- The group never shrinks below 2 voters, unless the cluster has one replica. On 1 or 2 hosts, voters share hosts.
- A sole voter first asks its seeds, for up to 1.5 s. If one knows a later state, or has joined a cluster that this log
  has never led, the voter treats its disk as empty. If no seed answers in that time, a founder restored to its initial
  state does start a second cluster. If its log names a learner, it waits without a timeout for a learner or for a peer with a
  directory (simulator seed 8008679).
- A sole voter applies its whole log at start, and takes a checkpoint as soon as it has a second voter.

## Wrong guesses

- *Two overlapping voters suffice, so 3 of 4 will do.* True within one configuration. A candidate may be one membership
  change behind, and then the overlap is one voter. Found on paper.
- *A member may erase its log once its removal is committed.* The commit index is not synced. In 2 of 3,000 seeds the
  other two voters restarted without it, needed all three votes, and waited forever. The member is now told only after
  one more entry has committed, since that entry carries the commit index to a majority's disks. It must be proposed after
  the removal is applied: a new leader's first entry can commit together with the removal (found on paper).
- *A leader never removes itself.* It never proposes that, but it can inherit the entry (3 of 10,000 seeds). It steps down.
- *The voters hold every committed entry.* A removal can commit on the removed member and on a disk that is then lost
  (1 of 10,000 seeds). That member can neither campaign nor vote for a shorter log, so it passes its committed entries on.
  It does so after a restart too; ignoring its log then made it look like a second lost disk (1 of 12,000 seeds).
- *An answer reaches the process that asked.* In 10 of 3,000 seeds a late refusal reached the next process at the same
  address. A late `Admitted` would have given it a dead endpoint, so that answer now returns the request's nonce.
- *An empty vote can always count as the one disk fault.* The guarantees allow an empty disk and a rollback together, and shards
  tolerate that. Simulator seed 7002218 (1 of 100,000) has three controllers: the first is killed, the other two go on and save
  messages, then one of them is rolled back and the other erased. All three elected a leader with the old assignments, the shard came
  back shorter, and sequence 1 was assigned twice. The nodes cannot tell that from a restart of all three with one lost disk, which
  three tests expected to heal by itself. No rule gives both, so the election now refuses, as a 3/2 shard does. Those tests keep their
  faults and seeds, and force the vote only in a group of at most three with an erased disk and no leader. The cost is an operator's
  step for a lost disk during a restart of 2 or 3 controllers, or for two of 5. With 5 or 7, the new rule also waits for an absent
  voter that may hold the only copy.
- *One vote more than a majority covers a candidate that is one change behind.* Not with two voters. In seed 1901 of the controller's
  random faults (1 of 3,000), the candidate had stored a promotion but not its commit. The other voter and the new one went on, the former
  was rolled back, and the directory forked. See [pending changes](pending-controller-changes.md).

## Limits

- After a restart of the whole cluster, a group of 2, 3 or 4 needs every voter's process. A group of 7 needs 5.
- A vote cast just before a crash still counts for its candidate until that election times out. A rollback of that voter, a restart
  and a second election all inside that time are not covered.
- A sole voter's disk is the only copy. If it is lost, the cluster has no controller and refuses; it does not start anew.

## Evidence

`LISTCAST_CONTROLLER_SEEDS=5000 cargo test --release -p listcast-controller random_faults` runs kills, pauses,
partitions, up to 20% loss and one old or empty disk at a time on 2 to 11 peers. It checks that no delta or assignment
forks and that the cluster settles afterwards.
