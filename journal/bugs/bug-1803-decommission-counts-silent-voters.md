# 1803: A decommission takes the controllers' majority

**Found by.** A tester, which was a model, on real nodes.

**How it showed.** Two of five controllers hung 0.1 s before a third was decommissioned. The command succeeded, and the controllers had no leader.

**Cause.** The check counted each voter that the directory showed as up. Only the replicas of the peer were pinged.

**Fix.** Before a voter is removed, the other voters are pinged too, and only those that answer count.

**Cost.** The command waits for up to 1.5 s while a voter is silent.

**Test.** `decommission_counts_no_voter_whose_failure_is_not_detected_yet` in testing/sim/tests/scripted/removals.rs.
