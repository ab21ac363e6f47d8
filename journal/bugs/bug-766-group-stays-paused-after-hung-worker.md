# Bug 766: A shared group stayed paused after a hung worker was killed

**Found by.** A model that tested the client libraries and commands.

**How it showed.** One worker hung and was killed while the other was closing. A new worker never got 3 of 8 groups.

**Cause.** The groups without a holder were inferred from the workers' unanswered releases, which end with a worker.

**Fix.** The one function that can find no holder records the group, and all recorded groups resume when a worker becomes active.

**Test.** `group_that_found_no_holder_resumes_after_a_hung_worker_has_gone`, and the seeded histories of crates/connection/tests/dispatcher/sharing_properties.rs.
