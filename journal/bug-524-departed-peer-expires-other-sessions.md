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

**What stays open.** A node that was down for over 10 minutes has left the directory, so after 4,096 departures its retry at a shard that it never called still ends as `session_expired`, whose outcome is unknown.
Closing that needs controllers that remember removed peers for two hours, and shards that wait as long after a removal. It was not built. Its script runs a test in simulated time: an attempt with 4,100 real
processes and `faketime` failed, because a node reads its clock without the C library.
