# Bug 256: A forced recovery ignored the intact log of a replaced replica

**Found by.** A model that tested forced recoveries.

**How it showed.** One of two replicas crashed and was replaced. Both current ones were then lost. The crashed node ran again with every message, but `cluster recover --accept-data-loss` failed.

**Cause.** The controllers forget a former member once its substitute is complete, and a copy made itself known only to a live primary.

**Fix.** A copy asks the controllers if the shard has no primary, or its last inquiry had no answer. If no member has a log, they list it as a former member again, among whose logs a forced recovery already chooses.
Such a log may be old, so a member's truncated log is preferred if it is longer.

**Cost.** One query to the controllers every 5 s for each copy that no primary uses or releases. A copy becomes known 5 to 10 s after its node's start.

**Test.** `forced_recovery_continues_from_the_best_log_of_the_replaced_replicas` in testing/sim. No test covers the preference for a truncated log.
