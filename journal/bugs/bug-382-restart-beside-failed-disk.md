# Bug 382: A restart beside a controller with a failed disk stopped the cluster

**Found by.** A model that tested the controllers after the fix of bug 377.

**How it showed.** One follower's writes failed or blocked. Then another of four hosts restarted, or two of five.
They were never admitted, 0 of 24 groups saved, and `GET /v1/cluster` gave 503 until the node with the failed disk was stopped.

**Cause.** That follower still answered heartbeats, so the leader counted it toward its majority and stayed, but could not commit the enrollment
of the restarted processes. No recovery starts while there is a leader.

**Fix.** While a voter has restarted, the leader does not count a follower that has stored less than itself and has made no progress for 10 s.
Without a majority it steps down, which Raft allows at any time, and the usual recovery follows. No rule and no message changes.
Without a restart the leader stays, because a recovery would gain no voter.

**Cost.** None with healthy disks. If the disk blocks just before the restart, the simulated group has a new leader after 16 s,
or 21 s if the blocked node is the first to coordinate.

**Test.** `followers_restart_beside_a_follower_with_a_blocked_disk` in crates/controller/tests/cluster/blocked_disks.rs fails without the fix.
The two tests after it check that the disk may return at any time, and that the leader stays without a restart.
