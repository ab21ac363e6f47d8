# Bug 641: `shutdown` after `abort` succeeded with an unsaved ack

**Found by.** A model that reviewed the embedded node. It was confirmed with the test below.

**How it showed.** A node without a quorum took an ack and was aborted. `shutdown` then returned `Ok`.

**Cause.** Both calls read the result of the node's task, which an abort makes a success. `shutdown` checked besides only for acks that had never left the command queue.

**Fix.** The task records a lost ack in the command queue, where `shutdown` finds it. `abort` still succeeds.

**Cost.** None.

**Test.** `shutdown_after_an_abort_fails_only_with_an_unsaved_ack` in crates/node.
