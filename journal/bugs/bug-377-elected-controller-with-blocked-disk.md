# Bug 377: A controller whose syncs blocked took a role and stopped the cluster

**Found by.** A model that checked a record of clients' requests against the promises. The model that fixed it found the variant in the recovery.

**How it showed.** One follower's syncs blocked, and the controller leader was killed. If that follower won the election, no shard failed over
until its disk returned: 0 of 24 groups saved on five hosts. If the other four nodes restarted instead, they did not start while that follower had the best log.
Seeded tests showed the same after a handover to such a follower, and with a disk that blocked at the start of a generation.

**Cause.** Only a leader that had applied the first entry of its term checked its disk, and raft-rs applies no entry before it is durable locally.
Meanwhile its heartbeats prevented an election. Likewise, only the member with the best log coordinates a recovery, which needs its own promise to be durable.
Meanwhile its reports kept the others from coordinating.

**Fix.** A process gives up its role once the others have waited two seconds for its disk.

- A leader hands over to a voter that has stored the term's first entry.
- A coordinator whose other members' answers suffice for an automatic recovery sends nothing until its sync completes, and reports no outage.
  To the others that is message loss, so no rule and no message changes. They recover once its reports have expired.

Both timeouts start when the others are ready, not when the write starts. Otherwise equally slow disks would pass the role around.

**Cost.** None with healthy disks. The failover takes two seconds longer if the blocked node wins it. In the recovery, sends resumed after 7 s instead of 3 to 5 s (measured).
A recovery that an operator forces still waits for a blocked coordinator, until that node is stopped.

**Test.** `blocked_disks.rs` in crates/controller/tests/cluster. Its four tests of blocked disks fail without the fix. The two of slow disks check that the fix causes no livelock.
