# Bug 524: After any caller had departed, other peers' first retries ended as `session_expired`

**Found by.** A model that tested the clients.

**How it showed.** Two hours after one peer had left for good, another node crashed with a session's first send. Its retry ended as unknown.

**Cause.** A shard kept one incarnation for all forgotten callers, and took every unknown session of an older one for forgotten.

**Fix.** A session cannot have been forgotten with its caller if the caller's record, or the calling process, is as old as the session. For the other
cases the shard lists its last 4,096 forgotten callers, and only older ones raise the common bound.

A caller is forgotten only while the directory does not list it. So the directory also records the incarnation since which each peer has been listed, and a session of
that or a later one never counts as forgotten. A restore of the controllers ends that proof.

**Cost.** Up to about 32 KB in a shard's header. 8 bytes for each peer that has restarted, in every directory and its snapshots, where a flag in the row's offset marks them.

**Test.** `retry_expires_only_if_its_own_caller_was_forgotten`, `session_does_not_expire_because_another_caller_was_forgotten` and
`retry_of_a_peer_that_has_stayed_listed_outlasts_any_number_of_departures` in crates/shard; `listed_version_outlasts_restarts_and_snapshots_but_no_removal_or_restore` in crates/directory.

## A node that was down for over 10 minutes

It had left the directory, so after 4,096 departures its retry at a shard that it never called still ended as `session_expired`. So did its retry at a shard that it had not called for two hours,
because that shard counted from the last call and not from the removal.

**Fix.** The directory keeps each removed peer's ID and first incarnation for two hours (`crates/directory/src/removed_peers.rs`). A readmission continues the listing, and shards forget only callers that are in neither list.
The leader ages the list every 15 minutes. Both decisions read the same replicated value, so no clock can make a forgotten request take effect again.

**Rejected.** Keeping the list only at the controllers saves memory, but each primary would have to see a caller absent for two hours without interruption. At a churn of 2% per minute few primaries last that long, so no caller would be forgotten.

**Cost.** Per peer that was removed in the last two and a quarter hours and has not returned: 32 bytes in every directory, about 21 in its snapshot, and its records at the shards. If 1% of 150,000 peers leave for good every minute,
that is about 6.5 MB and 4.3 MB (extrapolated). Beyond 1,048,576 such peers, further ones are forgotten as before. Two more kinds of directory change.

**Test.** `retry_of_a_readmitted_peer_outlasts_any_number_of_departures` and `idle_session_lasts_for_two_hours_after_its_peer_is_removed` in crates/shard, `a_removed_peer_stays_known_for_two_hours` in crates/controller, and
`removed_peers_stay_known_through_snapshots_until_they_age_or_are_decommissioned` in crates/directory. All run in simulated time, because `faketime` does not affect a node's clock.
