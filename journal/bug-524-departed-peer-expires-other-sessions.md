# Bug 524: After any caller had departed, other peers' first retries ended as `session_expired`

**Found by.** A model that tested the clients.

**How it showed.** Two hours after one peer had left for good, another node crashed with a session's first send. Its retry ended as unknown.

**Cause.** A shard kept one incarnation for all forgotten callers, and took every unknown session of an older one for forgotten.

**Fix.** A session cannot have been forgotten with its caller if the caller's record, or the calling process, is as old as the session. For the other
cases the shard lists its last 4,096 forgotten callers, and only older ones raise the common bound.

**Cost.** Up to about 32 KB in a shard's header. After 4,096 departures, a node that is older than the first of them, has no record at the shard and
crashes can still get `session_expired`.

**Test.** `retry_expires_only_if_its_own_caller_was_forgotten` and `session_does_not_expire_because_another_caller_was_forgotten` in crates/shard.

**Not tried.** If the directory recorded the incarnation since which each peer has been listed without interruption, that would replace the list and its bound. It changes the directory's wire and disk formats.
