# Bug 512: With larger payloads, a state page never answered

**Found by.** A model that tested the features of groups.

**How it showed.** With payloads of 64 KiB, each read of 64 keys ended as `unavailable`.

**Cause.** A read stops at 2 MiB, in sequence order. The page's first key was beyond that, so the page was dropped and repeated for ever.

**Fix.** A state page continues each read that has stopped early.

**Cost.** Such a page reads all of its 4 MiB.

**Test.** `state_page_starts_with_the_last_of_a_run_of_large_values` in crates/shard.
