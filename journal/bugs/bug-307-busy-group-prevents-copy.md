# A shard was not copied while one of its large groups was busy

**Found by** a model that tested the storage. With a busy group of 100,000 keys or 40,000 members among 80,000 small ones, a copy of 14 MiB had sent 3 GiB after 90 s.

**Cause.** A record that changes is sent again, and a large one has changed again by the time it is sent. The limit on that counted records, not bytes.

**Fix.** A snapshot goes in passes, and a changed record waits for the next one. Once a pass is not a quarter smaller than the previous one, the rest is encoded at once, which fixes the position. So it sends at most about six times the state.
From that position until the follower has caught up, the primary keeps additional log of four times the size of that rest, up to 256 MiB. Otherwise a busy shard would trim it and start over.

**Cost.** The last pass blocks the data thread for as long as encoding the changed records takes. The additional log takes memory during a copy.

**Test.** `busy_large_record_among_many_small_ones_is_sent_a_few_times` in `crates/replication/src/snapshot/tests.rs`.
