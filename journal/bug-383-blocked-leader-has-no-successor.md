# Bug 383: A leader whose disk blocks just after its first entry has no successor (open)

**Found by.** A model that tested the fix of bug 377, of which this is a remainder. 11f5469 has it too.

**How it shows.** All nodes get SIGTERM and start again. The leader stores its first entry, and its syncs then block. No node is admitted until that one is stopped. Nothing is lost.

**Cause (from the code).** `transfer_if_stalled` covers only the time before that entry is durable. `iter_successors` lists only peers that are up, and their admission needs the leader's disk.

**Fix.** None was tried, for lack of time. Left to try: fall back to any synchronized voter.

**Test.** tests/known_bugs/histories/blocked_leader_has_no_admitted_successor.py, which is expected to fail. It can miss the window in each of its ten clusters.
