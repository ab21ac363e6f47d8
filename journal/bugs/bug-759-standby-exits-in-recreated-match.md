# Bug 759: The standby example exited in a match that reused a name

**Found by.** A model that tested the clients and examples.

**How it showed.** A former host, now the standby of a new match with the same name, printed "another peer is the host" at every start.

**Cause.** The `left` of the deleted match has the same `last_sequence` as a removal from the new one before its first tick.

**Fix.** After such a `left`, the standby reads its membership, and exits only if it has none or has missed a tick. The silence timeout no longer covers that read.

**Cost.** One read of the members for each such event.

**Test.** `test_standby_takes_over_a_match_that_reuses_a_name` in examples.
