# 1811: A crash right after a decommission leaves the controllers without a leader

**Found by.** A tester, which was a model. Its script was lost, so the simulator tried 192 combinations of hosts, victims and delays, and this was the only outage that the recovery rule does not explain.

**How it showed.** One of three storage hosts was decommissioned, and another restarted within milliseconds. `status` said permanently that only 2 of 3 controllers answer with an intact log.

**Cause.** The removed peer exits at once, but left the voters only with later entries. A recovery of three restarted voters needs all three logs.

**Fix.** If a recovery could need the voter's log, a decommission or a revocation that passes its checks first removes it from the controllers, and is not decided yet. A leader hands over first, and its successor gets the retransmission. The command is checked again and decided once the new configuration is confirmed. If it is refused then, or lost, the peer becomes a voter again after 5 s.

**Rejected.** Delaying only the answer: the peer has exited by then. Leaving a decommissioned voter out of a recovery's count: it can still have voted for entries that only one other log has. Refusing the command: a revocation must work on three hosts.

**Cost.** Such a command takes a few more commits, and a retransmission if it names the leader. If its second check fails, the controllers have one voter fewer for 5 s.

**Test.** `crash_right_after_the_decommission_of_one_of_three_voters_needs_no_recovery` in testing/sim/tests/scripted/removals.rs, with a mutant.
