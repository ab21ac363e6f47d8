# 904: A missing segment kept its shard unavailable after its messages were gone

**How it showed.** No holder of a segment was left. After its groups were purged, the status still listed the shard as unavailable, and only an accepted loss ended that.

**Cause.** The primary learned what a segment has only from its list of extents, which is in the segment.

**Options.** The groups' state in memory does not say which of their messages a segment has, so a test on it fails as soon as a purged group gets a new message.

**Fix.** The primary scans the location and fingerprint rows of one missing segment per review, and removes it if none points to a retained message or an unexpired key.
It does not trust the rows of a segment from before an accepted loss.

**Test.** `missing_segment_ends_the_outage_of_its_shard_once_none_of_its_messages_and_keys_is_needed` in the simulator.
