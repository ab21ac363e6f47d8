# 1210: A drain does not end while commits take a second

**Found by.** A tester, which was a model, on real nodes. The fix of 1204 had caused it.

**How it showed.** With syncs of 0.9 to 1.1 s, a drain that had moved everything took a minute or more, and said that a shard had too few copies.

**Cause.** Each primary appended a barrier, and held its answer to the [removal check](../removal-check.md) until that was committed. All answers must arrive within 1.5 s. No simulation removed a peer during slow commits.

**First fix.** A primary answers at once unless its activation, or an entry that changes or removes a segment of one of the peers, is uncommitted. A failover can then only take away segments of those peers. The barrier was needless: the controllers accept only the answer of the primary that they have appointed.

**Second cause.** The shards changed their primaries every 2 s, and all must have an activated one within the same 1.5 s. A primary resigned once its own sync had taken 1.5 s, and an entry that just misses a sync of 1.1 s waits for two. Its successor's disk was as slow. The debug logs showed about 20 epochs per shard in 40 s.

**Second fix.** A local sync counts as stalled only after twice the latency of the fastest follower. Keeping each shard's answer across the attempts was not built: it would have left the useless handovers.

**Cost.** If every follower needs over 0.7 s, a primary with a hung disk resigns later than after 1.5 s. The answer about a peer whose segments are being repaired or rewritten still waits for that commit.

**Test.** `holder_is_drained_while_a_commit_takes_longer_than_the_check` in testing/sim/tests/scripted/removals.rs. `primary_stays_while_every_sync_takes_over_a_second` in testing/sim/tests/scripted/slow_disks.rs, and tests/availability/test_drain_during_slow_syncs.py.
