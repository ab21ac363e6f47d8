# 1434: A forced recovery gave up an awaited peer that had started meanwhile

**Found by** a tester, a model, on real nodes.

**How it showed.** The former member with the newest log started 1 s after the command, and was then cut off for 14 s. The command continued from an older log, and lost 10 of 20 messages.

**Cause.** The fix of [1411](bug-1411-forced-recovery-ignores-interrupted-node.md) exempted each peer that was awaited at first, because a live peer with an empty disk is awaited too.

**Fix.** That exemption ends once the peer has run and is down.

**Test.** `test_forced_recovery_waits_for_awaited_replica_that_starts_and_is_cut_off_meanwhile` in tests/availability/test_forced_recovery.py.

**Cost.** As for 1411, the operator repeats the command to give that peer up.
