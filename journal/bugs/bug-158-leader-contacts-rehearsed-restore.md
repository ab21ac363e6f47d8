# Bug 158: A leader contacted a rehearsed restore, which replaced its cluster

**Found by.** A model that attacked the second fix of [bug 144](bug-144-absent-majority-resumes-lost-history.md), which caused it.

**How it showed.** A cluster had moved off three nodes, which got SIGTERM, and was then restarted. An earlier backup was restored and recovered on those nodes. The healthy cluster followed the copy, and lost 100 of 100 sends.

**Cause.** The leader pinged the addresses of absent storage peers, and fetched any newer directory that a pong showed.

**Fix.** It sends the position of the absent peer's last admission instead. Only a process whose directory descends from that position answers.
A node that is recovered from its last disk does. A backup after which the node has run again does not.

**Limit.** A copy of a node's disk from after its last admission is the run of bug 144, with the same disks and messages. Its recovery on that address still replaces the cluster, so the manual keeps rehearsals on a separate network.

**Cost.** One more kind of message. A lost history no longer finds a restore of an earlier backup after a partition, which widens [bug 157](bug-157-moved-recovered-nodes-stay-apart.md).

**Test.** `recovered_copy_answers_the_leader_only_if_it_has_the_last_admission_of_the_absent_peer` in crates/cluster.
