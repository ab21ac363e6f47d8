# 1449, 1451: A forced recovery gave up peers that had run during the command

**Found by** a tester, a model, on real nodes. The fix of [1437](bug-1437-early-recovery-must-be-repeated.md) had caused 1449.

**How it showed.** In 1449, the storage nodes crashed during the command, and two returned late. It forced their shard, which had served at its start. In 1451, an awaited peer returned from a partition during the command, and was given up when it was cut off again. Both lost acknowledged sends, and exited with 0.

**Cause.** The command compared only the current directory with its first one. A peer that returns from a partition keeps its incarnation. And the leader's mark of a silent peer refers to the controllers' last recovery, which may follow the command's start.

**Fix.** The command follows the directory at each poll. It records each peer that becomes live, and each that was live before a recovery of the controllers. It trusts the mark only while its directory is as new as the status.

**Test.** `test_forced_recovery_forces_no_shard_that_served_before_a_restart_of_the_controllers` and `test_forced_recovery_waits_for_awaited_replica_that_reconnects_and_is_cut_off_again` in tests/availability/test_forced_recovery.py, and the unit test in crates/node/src/running_peers.rs.

**Cost.** The command's node scans the directory at most five times a second. A command during which the controllers restart may have to be repeated.

**Limit.** A peer that is live only between two polls, for under 200 ms, is not recorded.
