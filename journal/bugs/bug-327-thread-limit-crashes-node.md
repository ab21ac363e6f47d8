# Bug 327: A node at its thread limit panicked at the next change of the directory

**Found by.** A model that tested the operator's procedures.

**How it showed.** With `RLIMIT_NPROC` reached, a node exited with 101 when a peer joined.

**Cause.** `tokio::task::spawn_blocking` panics if its pool has no thread and cannot start one, and the pool ends a thread after 10 idle seconds. The exit then panicked again, because it started a thread
to flush the log. The fix of bug 315 had covered only the storage.

**Fix.** Every blocking call of the node goes through `crates/node/src/blocking.rs`. If no thread can be started, a standby thread of the process writes the file, and the lookup of a host name fails and is repeated later.
The exit needs no thread.

**Rejected.** Keeping the pool's threads for good. An embedded node runs on its application's runtime.

**Cost.** Each such write starts a thread, at most about ten times a second. The process has one idle thread more, on which these writes run one at a time at the limit.
The first fix ran them on the event loop, which a slow disk then blocked.

**Test.** tests/availability/test_node_process.py, and `call_at_the_thread_limit_does_not_run_on_the_calling_thread` in `blocking.rs`.
