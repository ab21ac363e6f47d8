# Bug 358: A held retry blocked the calls that would free upgraded full disks

**Found by.** A model that attacked the fix of [bug 346](bug-346-retry-acknowledged-with-one-copy.md), which caused it.

**How it showed.** While a peer retried its unknown sends with a timeout of 60 s, its page reads, ack calls and purges in those groups timed out. With the default timeout, the cluster recovered after about 20 s. Nothing was lost.

**Cause.** `log_call` asked for a repetition of the retry, so it stayed at the head of the peer's ordered calls for that group.

**Fix.** The retry is logged with its true verdict, and only its answer is replaced: `unavailable` with the outcome `unknown`, at once. Each later answer, also to a duplicate or a session's retry, is decided anew.

**Rejected.** Logging the unknown outcome as the verdict would make a session repeat it after the replicas are complete.

**Cost.** One more refusal reason in the protocol. Such a retry no longer waits out a short reconfiguration, so the application has to repeat it.

**Test.** `retry_of_a_send_from_before_the_upgrade_ends_as_unknown_without_a_write_quorum_of_complete_replicas` in crates/shard/tests/host/upgrades.rs. The finder's script passes on real processes.
