# Bug 521: A retry was `superseded` by a request that was refused

**Found by.** A model that followed up the leads of the other tests.

**How it showed.** Counter 2 was refused as `sequence_conflict`, and the retry of counter 1 then as `superseded`.

**Cause.** `Window::look_up` ignored the later call's verdict.

**Fix.** Only a later call that was not refused supersedes a retry.

**Cost.** None.

**Test.** `refused_call_supersedes_no_retry` in crates/shard.
