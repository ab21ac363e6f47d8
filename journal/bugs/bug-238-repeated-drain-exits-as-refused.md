# Bug 238: `peer drain` reported a refusal for a drain that had completed or begun

**Found by.** A model that tested the operator's procedures.

**How it showed.** A command that was repeated after a lost terminal exited with 3 in about one of three drains, although the drain completed. A SIGTERM during an accepted drain gave the same code.

**Cause.** Each caller polled the node by itself, and returned a stopped node's refusal of one poll as the outcome of the whole drain.

**Fix.** Callers share one evacuation, and all succeed once it has completed. An error of any poll but the first is an unknown outcome, unless it is the controllers' refusal.

**Test.** crates/node/tests/drain.rs.
