# Bug 101: An early image of the first node erased a shard on all replicas

**Found by.** A model that repeated the earlier fault tests.

**How it showed.** The first node started from an image from before the second had joined, and rejoined. A shard then lost all its groups, and the status was healthy.

**Cause.** The image led alone and appended to its empty logs, in an epoch that the real cluster used too. Recovery compared only positions, so that log won.

**Fix.** An epoch now has the random ID of its era (`directory/src/epoch.rs`), and a log counts in a recovery only if it descends from the start of the active configuration.
A shard that has never served touches no log before enough hosts exist to activate it, and adopts no committed entries of another cluster.
The simulator's new faults then showed that an image which still leads can appoint a real peer, for a shard that it believes has never served. So a directive names its generation, and a peer drops one that its directory lacks.

**Cost.** An epoch takes 6 bytes instead of 1, twice in each stored batch and three times in each append. The answer to a probe carries the log's history. Stored epochs below 2^40 count as one era.

**Rejected.** Checking a log against the directory's list of generations. A founder clears that list, it is bounded, and a forced recovery from an old controller log would disown every shard.

**Test.** `image_of_the_founder_alone_changes_no_shard_however_often_it_starts` in testing/sim/tests/scripted/histories.rs; `directive_of_another_history_is_dropped_and_delays_no_other` in crates/cluster.
