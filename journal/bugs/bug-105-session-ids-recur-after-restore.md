# Bug 105: After a restore, session IDs recurred

**Found by.** A model that tested the operator's tools.

**How it showed.** A new client got the session ID of one that was still running. Their sends were acknowledged with one sequence, and one was not saved.

**Cause.** An ID was the node's incarnation and a count from 1, and restored controllers give out incarnations again before `cluster recover`.

**Fix.** The count starts at a random 32-bit number.

**Cost.** About 4 bytes per call of a session, on the wire and in the log.

**Test.** `two_processes_with_one_incarnation_issue_different_sessions` in crates/member.
