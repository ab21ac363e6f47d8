# Bug 358: A held retry blocks the calls that would free upgraded full disks (open)

**Found by.** A model that attacked the fix of [bug 346](bug-346-retry-acknowledged-with-one-copy.md), which caused it.

**How it showed.** While a peer retried its unknown sends with a timeout of 60 s, its page reads, ack calls and purges in those groups timed out. With the default timeout, the cluster recovered after about 20 s. Nothing was lost.

**Cause.** `log_call` asks for a repetition of the retry, so it stays at the head of the peer's ordered calls for that group.

**Not fixed.** No fix was tried. One needs an answer that ends a call as unknown at once. The fix of 346 stays, because that bug lost acknowledged sends.

**Test.** tests/known_bugs/histories/held_retry_blocks_reads_and_acks.py, expected to fail. It needs a build of 11f5469.
