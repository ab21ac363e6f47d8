# Bug 383: A leader whose disk blocks just after its first entry has no successor

**Found by.** A model that tested the fix of bug 377, of which this is a remainder. 11f5469 has it too.

**How it shows.** All nodes get SIGTERM and start again. The leader stores its first entry, and its syncs then block. No node is admitted until that one is stopped. Nothing is lost.

**Cause (from the code).** `transfer_if_stalled` covers only the time before that entry is durable. `iter_successors` lists only peers that are up, and their admission needs the leader's disk.

**Fix.** A leader whose disk has stalled, and that has no admitted successor, hands over to a synchronized voter that the directory lists as down.

**Wrong guess.** The first test blocked the disk at a time after the election, and passed without the fix. The followers' admissions were then already in the leader's draft.
The second one left the former leader listed as up, which made it a successor.

**Test.** `a_cluster_of_down_peers_restarts_with_a_disk_that_blocks_at_any_sync` in crates/controller.
