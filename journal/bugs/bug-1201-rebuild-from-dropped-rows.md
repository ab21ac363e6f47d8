# 1201: A short outage of a segment's holders destroys its messages and keys

**Found by.** Two testers, both models, on real nodes.

**How it showed.** A shard split while its sealing run waited for space. The upper half rewrote a merged segment, whose two holders were then stopped for 15 s.
The member got a `lost` gap, retries with sealed idempotency keys were saved again, and the holders deleted their intact copies when they returned.

**Cause.** The primary rebuilds an unreachable segment from its rows if those are not dropped, and it tested that at the lowest key and the *highest* index of the segment's region.
The region of a rewrite is the bounding box of its inputs. In the upper half, that corner was beyond the stalled run, although all rows of the segment were dropped. Nothing compared the result with the segment that it replaced.

**Fix.** The test uses the lowest key and the lowest index. The dropped rows include each lower key and index, so that corner is dropped if any row of the region is.

Every rebuild and rewrite is also compared with what it replaces, before it is placed: a rewrite with the lists of its inputs, and a rebuild with the location and fingerprint rows of its segment.
If a retained message or an unexpired key is absent, the old copies stay, and the primary logs an error. Only a replacement after an accepted loss is exempt.

The comparison of messages is exact. Keys expire by the span, and a fingerprint names no span. So each fingerprint is required only if one unexpired span covers the whole bucket.
Otherwise a rebuild must have some key of each group that has unexpired keys in it. An exact comparison would need the index of each key on the replicas, which would triple the fingerprint rows.

**Cost.** A rebuild first scans the location rows of its segment.

**Test.** The tests in crates/shard/src/state/replacements.rs, and `erasure_keeps_the_other_messages_of_a_merged_segment_after_a_split_during_a_stalled_run` in testing/sim/tests/scripted/erasure.rs, with a mutant. The random runs missed it, because it needs a merge, a stalled run and a split in that order.
