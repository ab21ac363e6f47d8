# 840: Batched sends left a distant member behind on an idle link

**Who found it.** A model that tested the fixes of the transport and the overlay on real processes.

**How it showed.** With 400 sends of 4 KiB once a second, a member with a round trip of 200 ms lagged by 10 s after 40 s. It was a regression of [833](bug-833-late-multicasts-prevent-catch-up.md).

**Cause.** A link also measured its rate while only its congestion window limited it, so multicasts were dropped as late on an idle path. The fetches that replaced them were
[slower than the group](bug-841-distant-member-never-catches-up.md).

**Fix.** The rate is measured only if a queue or an earlier loss shows that the path is the limit. With the fix of 841, the script's lag stays under 1 s. That fix alone left up to 1.6 s.

**Cost.** A link without queueing or loss neither drops multicasts nor shortens pages, as before 833. The scripts of 833 and 834 still pass.

**Tests.** `distant_members_keep_up_with_batched_sends` in `testing/sim/tests/scripted/network.rs`, and `path_limits_the_rate_only_with_a_queue_or_after_a_loss` in `crates/transport/src/congestion.rs`.
