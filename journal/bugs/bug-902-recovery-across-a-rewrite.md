# Bug 902: A forced recovery across a rewrite gave gaps for messages that holders had

**How it showed.** The replicas' logs went back to before the rewrite of a segment, and the holders did not. The log listed segments that the holders had deleted. The forced recovery gave those up, and kept the rewritten one only in quarantine.

**Cause.** Only the log said where a segment is, where its list starts, and what it replaces.

| Option | Result |
|---|---|
| Keep replaced segments for a quarantine | Not built. A rewrite would free no space and erase no payload for a week, and an older log would still fail |
| Store the segment's record in its file, and list it again | Not built. A rewrite merges segments, so it may have messages and idempotency keys of the lost history. A retry would then be acknowledged with an undone sequence |
| Holders report their copies when they see a loss | Not built. The primary could not tell when the reports are complete |
| Ask every storage peer, and salvage from the unlisted segments | Chosen |

**Fix** (`service/segments/unlisted.rs`). After it has given up a segment, the primary asks every live storage peer for its segments, 256 at a time. A rewritten segment ends with a trailer of 12 bytes, by which the primary finds its list.
The location rows of the given-up segment select the extents, and the existing salvage copies them into a new segment of this history.

A sequence names one message in every history of a cluster, so no proof of descent is needed. A key is taken only if its log index is in the segment's region. The trailer's checksum covers the cluster's ID, so another cluster's files supply nothing.

**Cost.** A give-up waits for the answers, and up to 10 s for a silent peer. The primary keeps the live extents of the unlisted segments in memory, and reads one at a time. Neither was measured in a large cluster.

**Limit.** A message whose location row the same loss has taken is not found.

**Tests.** `forced_recovery_from_logs_that_precede_a_rewrite_keeps_its_messages_and_keys` in the simulator, and `test_forced_recovery_that_undoes_a_rewrite_keeps_the_rewritten_messages` with real nodes.
