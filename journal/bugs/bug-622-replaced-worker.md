# Bug 622: A replaced shared subscriber was not told

**Found by.** A model that tested the node's API.

**How it showed.** It waited for events for ever.

**Cause.** The replacement went through `unsubscribe`, which writes no answer.

**Fix.** It gets `taken_over`, and its successor gets its groups.

**Cost.** None.

**Test.** `replaced_worker_is_told` in crates/connection/tests/dispatcher/sharing.rs.
