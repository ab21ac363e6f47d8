# Bug 165: A rehearsal on the address of an absent node replaced the healthy cluster

**Found by.** A model that tried to fix [bug 157](bug-157-moved-recovered-nodes-stay-apart.md), and tested rehearsals of a restore.

**How it showed.** One of five nodes stayed down after a backup. All five copies were recovered behind a partition, one of them on that node's address. After the partition, the healthy cluster lost 50 of 50 sends, in two of two runs.

**Cause.** The backup had the absent node's last admission, which was all that [158's fix](bug-158-leader-contacts-rehearsed-restore.md) required for an answer to the leader.

**Fix.** A node does not answer if its directory has a live process of the sender's identity with another key. Such a copy has duplicated the sender, and has not given it up.

**Cost.** Nodes that return after a real restore of their own backups do not find it that way either, which is part of bug 157.

**Limit.** A copy still replaces a cluster that it contacts by other means, such as a seed, and attracts a running process that its backup lists. So the manual keeps rehearsals on a separate network.

**Test.** `recovered_copy_does_not_answer_a_leader_of_which_it_runs_a_copy` in crates/cluster.
