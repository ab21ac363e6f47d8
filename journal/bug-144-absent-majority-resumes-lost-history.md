# Bug 144: The nodes that a forced recovery has given up resume the lost history

**Found by.** A model, with simulator seed 45009819 on 05179552. Real processes confirmed it.

**How it shows.** Four of five storage nodes are killed, and the fifth is recovered with a new node and `--accept-data-loss`. Both stop, and the four start. They save five sends, which are all undone once the two are back.
Decommissioning the four changes nothing. Three restarted nodes of five have no read quorum, and save nothing. Neither do the four if a recovered node answers when they start.

**No fix exists while the sides are apart.** Compare two runs. In the first, all five nodes lose power, and four start again. The fault model demands that they serve. In the second, the fifth node was recovered in between, and is down again.
The four have the same disks and get the same messages in both runs, so they serve in the second too. Waiting for every node would let one lost disk stop the cluster.
The two histories cannot be merged afterwards: each has ordered its own sends and membership changes, and members may have been told that the old sequences are lost.
So the manual has the operator erase the absent nodes' disks.

**Test.** tests/known_bugs/recoveries/absent_majority_resumes_lost_history.py. With `--control` it follows the manual, and no send is saved.
