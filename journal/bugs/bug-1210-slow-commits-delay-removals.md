# 1210: A drain does not end while commits take a second

**Found by.** A tester, which was a model, on real nodes. The fix of 1204 had caused it.

**How it showed.** With syncs of 0.9 to 1.1 s, a drain that had moved everything took a minute or more, and said that a shard had too few copies.

**Cause.** Each primary appended a barrier, and held its answer to the [removal check](../removal-check.md) until that was committed. All answers must arrive within 1.5 s. No simulation removed a peer during slow commits.

**Partial fix.** A primary answers at once unless its activation, or an entry that changes or removes a segment of one of the peers, is uncommitted. A failover can then only take away segments of those peers. The barrier was needless: the controllers accept only the answer of the primary that they have appointed.

**Still open.** The tester's script fails after this change, as it did after a first attempt that waited for every segment entry. Its shards change their primaries every few seconds, and all must have an activated one within the same 1.5 s. That is the likely remaining cause, but it was not confirmed. The next step is to keep each shard's answer across the attempts.

**Cost.** None. The answer about a peer whose segments are being repaired or rewritten still waits for that commit.

**Test.** `holder_is_drained_while_a_commit_takes_longer_than_the_check` in testing/sim/tests/scripted/removals.rs. tests/availability/test_drain_during_slow_syncs.py shows the rest.
