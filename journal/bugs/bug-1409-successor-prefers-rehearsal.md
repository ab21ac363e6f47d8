# 1409: A successor from disks preferred a rehearsal's log to the live survivor's

**Found by** a tester, a model, on real nodes.

**How it showed.** A spare host still had a rehearsal's data directory. The successor continued from it, and overwrote the survivor.

**Cause.** The logs of predecessors are ranked by their restored version, and a rehearsal is always the later one.

**Fix.** The outage's status names the nodes of each history, and `cluster recover` refuses while there are several. The ranking cannot be corrected: a rehearsal beside its original looks like a successor beside a node that has missed it. Continuing the history of the command's node was rejected, because the command may run on the spare or on a new host, and because one coordinator for each history could start two successors with one secret.

**Test.** `test_recovery_refuses_to_choose_between_live_disks_and_a_rehearsal` in tests/durability/test_rehearsed_restores.py.

**Cost.** A node that has missed an earlier recovery must be stopped during the next one. One optional field in the status.
