# 1210: A drain does not end while commits take a second

**Found by.** A tester, which was a model, on real nodes. The fix of 1204 had caused it.

**How it showed.** With syncs of 0.9 to 1.1 s, a drain that had moved everything took a minute or more, and said that a shard had too few copies.

**Cause.** Each primary appended a barrier, and held its answer to the [removal check](../removal-check.md) until that was committed. All answers must arrive within 1.5 s. No simulation removed a peer during slow commits.

**Fix.** A primary answers at once if its activation and its last segment entry are committed, because no failover can then undo the table. The barrier was needless: the controllers accept only the answer of the primary that they have appointed.

**Cost.** None. While a shard changes its table, its answer still waits for the commit.

**Test.** `holder_is_drained_while_a_commit_takes_longer_than_the_check` in testing/sim/tests/scripted/removals.rs.
