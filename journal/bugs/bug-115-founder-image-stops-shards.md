# Bug 115: An early image that had started without a network stopped most shards

**Found by.** A model that tested old, copied and foreign disks.

**How it showed.** After ten starts without a network, the image rejoined. Most shards answered nothing, and the status showed none as unavailable.

**Cause.** Each start appended in a higher epoch. A log implies a promise to its epoch, which deposed the real primaries, and they told no controller.

**Fix.** The image appends nothing: see [101](bug-101-founder-image-erases-shard.md). A deposed primary also asks the controllers. If it is still the appointed one, they raise its epoch above the promise.

**Cost.** One more failover of each shard that meets such a log.

**Test.** `image_of_the_founder_alone_changes_no_shard_however_often_it_starts` in testing/sim/tests/scripted/histories.rs.
