# Elections during a change of the controller group

These rules were those of release 0.1.0. [A voter is one process](process-voters.md) replaced them.

## Problem

Three independent checks in a row found a fork of the directory in one corner: a disk is rolled back while the controller group changes
([findings 1, 6, 7, 9 and 10](second-final-check.md)). Each fix had covered only the history that was found. The common cause is that a
membership change takes effect when it is applied, and a controller that has stored it may not know that it is committed. It then counts
votes in a group that no longer exists.

## Options for two or more voters

1. **Ask the promoted learner for its commit index** (e4e091c). Finding 10 forks it.
2. **Ask for the end of its log**, which was the planned fix. Not built, because it fails on paper three times. A discovery answer can be
   2 s older than the votes. A learner that was promoted and later removed has erased its log, and answers 0. Removals are not covered.
   It also changes the wire format.
3. **Propose nothing until a majority of the old group has stored the commit.** Not built. A group of three whose second voter dies in that
   interval would stop, although it has a live majority.
4. **Count the votes in both groups.** Chosen. The learner gets an ordinary vote request, which earlier builds answer too. Votes already
   carry the log's condition and are tied to the term, and a removed member stays silent.

A learner with a longer log rejects the request, but cannot campaign. If its commit index is below its promotion, the rejection counts as
a vote. A leader proposes a batch only when its whole log is committed, and a follower stores that commit index in the batch's record, so
such a learner holds only empty entries after its promotion.

**The rule exposed another fork.** Four voters remove one. Two of the other three go on, and then one is rolled back and the other erased.
Three restored votes and an empty one are safe among four, but not among three. A script confirmed that the earlier code forks. The cost
is a forced vote in that state: about 10 of 1,500 seeds of `random_faults` need one more (simulated). Someone who had not written the rule
changed that test's oracle to recognize it.

## A sole voter

| change | what it fixes by itself |
|---|---|
| It applies its whole log at start, since it commits whatever it stores | A log that ends with the first promotion or learner is no longer taken for one without it. `founder_whose_old_log_ends_with_a_promotion_does_not_lead_erased_peers` |
| It takes a checkpoint when it gets a second voter | No truncation of the log returns it to being the sole voter. `founder_with_a_truncated_log_does_not_lead_erased_peers` |

An earlier attempt to wait on an unapplied `AddLearner` had left 5 of 20,000 simulator seeds without a leader. The probable cause is that
the learner's identity and address were looked up in the applied state, so that its answer did not count.

*A sole voter that leads has passed the rollback check* was another wrong guess, and lost data with real processes. A founder on its `init`
image started 3 s before four intact nodes, admitted them and overwrote their disks. It now keeps asking its seeds while it is the sole voter,
and stops at any later commit or directory. Until it has enrolled a peer, it also admits no storage peer that has the cluster's ID on its
disk. The cost: a node that has only the ID, such as a removed `--no-storage` peer, must be erased to become the second storage node.

**An isolated founder cannot detect its rollback.** An image from before the first promotion is also what an ordinary crash leaves, and from there the
founder could have replaced its learner and gone on with peers that the image does not name. Finding 7 proposed that the learner store its
enrollment before the founder logs it. That was a wrong guess: the promotion already is that record, and any image from before the record
looks the same. Only an operator's confirmation at every start of a sole voter would close the case. Intact peers could still refuse a
second cluster that has grown, if the cluster's ID changed at the first enrollment. That changes the wire and disk formats, and was not built.

## Found by the review of this change

- *A snapshot makes an erased voter intact.* A snapshot has only applied entries, and the voter may have acknowledged later ones before it
  was erased. It now votes as empty until it has an entry of its leader's term. The stored log shows this state without a new format,
  as an empty image that is followed by a snapshot, so the checkpoint waits.
- *A forced vote concerns one election.* The flag lasted as long as the process, also when a detected rollback had set it, and switched off
  the checks for a later rollback of another disk.
- A sole voter answered a discovery request that showed a later commit, and then elected itself.
- *A learner with a snapshot can be promoted.* With the first fix of this list, a restart without any disk fault then needed a forced vote.
  A promotion now waits for an entry of the leader's term.
- *A disk that names a removed ID was not erased.* An erased voter writes that ID before its snapshot arrives. After a restart it voted as
  the one rollback, beside a real one.
- *A vote reaches the process that asked.* A paused voter answered an old request, and the candidate's next process, with a rolled-back
  log, counted it. A vote now carries the run ID of the request, in a field that votes did not use. Votes of earlier builds have none, and count.
- *A term has one leader.* raft-rs repeats its vote to the same candidate, so a rolled-back leader was elected again in its own term, and
  an index and a term no longer named one entry. This needs no membership change. A pre-vote for the voter's current term is now rejected.
- *Overlapping the next group is enough.* It keeps the entries, but not the term: one of two remaining voters was elected by the removed one
  and rolled back, and the other then led the same term. The votes must also be a majority of the next group.

## Evidence

Earlier tests looked only for a published fork, and rarely hit a membership change: 155,271 seeds of `random_faults` had passed with all
of these bugs. `reconfiguration_faults` injects its faults within milliseconds of a change, and also reads the Raft messages to check
that a term has one leader and a committed index one term. It was written by someone who had not written the rules. Each finding has a
script that fails without its fix. Without the check of the next group, 73 of 8,000 seeds fork (simulated).
