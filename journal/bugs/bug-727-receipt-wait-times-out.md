# Bug 727: A wait for receipts timed out after a reconnect

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** Python and TypeScript raised an error where Rust returned the pending peers.

**Cause.** A retry repeated the whole `wait_ms`, which outlasted the call's deadline.

**Fix.** A call keeps its wait apart from its timeout, and each attempt waits only for the rest. A wait of a whole hour is now accepted too.

**Cost.** None.

**Test.** `test_wait_for_receipts_ends_in_time_after_a_reconnect` in sdk/conformance.
