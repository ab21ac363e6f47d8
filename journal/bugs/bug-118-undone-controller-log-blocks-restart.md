# Bug 118: A controller log of the undone history blocked the restored cluster's next start

**Found by.** A model that tested old, copied and foreign disks.

**How it showed.** A node returned that had been a controller in a higher generation. After the next crash of all nodes, there was no leader.

**Cause.** A restore goes back to lower generations, so that log was never erased, and ranked first.

**Fix.** Any controller whose committed state has a restore tells such a node that its log is undone. The log then ranks last, and a leader may erase or replace it.

**Cost.** One more message between controllers.

**Test.** `controller_log_that_a_restore_has_undone_does_not_block_the_next_start` in testing/sim/tests/scripted/histories.rs.
