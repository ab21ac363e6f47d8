# 1411: A forced recovery gave up the newest log, on a node that was cut off during the command

**Found by** a tester, a model, on real nodes.

**How it showed.** A replaced replica was ready, and was then cut off for 12 s. The command continued from an older log, and lost 10 of 20 messages. `status` had never named that peer.

**Cause.** The copy was first reported 5 s after the admission. The status named no former member, and the command gave up whoever was absent when its timer ended.

**Fix.** A replica of a shard without a live primary reports its copy at its admission. A shard whose members all lack a log also awaits its former members.
A command gives up no peer that has run since it first saw the shard's outage: `cluster recover` waits for it, and then fails and names it, and `shard recover` refuses. A repeated command gives it up.

**Test.** `test_forced_recovery_waits_for_newest_replica_that_is_cut_off_meanwhile` in tests/availability/test_forced_recovery.py.

**Cost.** A node that stops during a forced recovery makes the operator repeat the command.

**Limit.** If the shard's last primary runs without its disk, a copy is still reported only after 10 s, which the wait of [259](bug-259-recovery-ignores-newer-replaced-replica.md) covers.
