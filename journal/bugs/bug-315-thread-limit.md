# A host at its thread limit silently stopped its shards

**Found by** a model that tested copies, with `RLIMIT_NPROC` reached on one of five nodes. Its groups timed out, and it logged nothing.

**Cause.** Each write of a segment starts a thread. `EAGAIN` has the kind `WouldBlock`, which stands for a running write, so no checkpoint ended.

**Fix.** If no thread can be started, the engine's thread writes by itself. A checkpoint that stalls for any other reason now moves the roles (`bug-314-stalled-reads-keep-roles.md`).

**Cost.** At the limit, a read may wait for one write of 1 MiB.

**Test.** `checkpoint_completes_at_the_limit_on_threads` in `crates/storage/src/file/tests/faults.rs`.
