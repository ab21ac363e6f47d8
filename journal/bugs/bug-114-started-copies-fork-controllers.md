# Bug 114: Backups that were started beside the live cluster forked its controllers

**Found by.** A model that tested the operator's tools.

**How it showed.** Copies of all storage nodes started at other addresses. After they had exited, peers dropped every delta, and the next crash stopped the shards.

**Cause.** Any process could replace a member's in the controllers' contacts, so two processes promised for one member.

**Fix.** A controller listens to a process at a new address only after the old address has left a query unanswered for 1 s (`consensus/src/takeover.rs`). It still answers the copies, so they see a leader and form no group of their own.

**Cost.** A controller that restarts at a new address, as a pod does, rejoins 1 to 2 s later. A copy can still replace an original that is unreachable for that second.

**Test.** `started_copies_of_running_controllers_depose_no_leader` in crates/controller.
