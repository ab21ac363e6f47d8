# Bug 642: A repeated flush confirms a refused ack (open)

**Found by.** A model that attacked the fix of bug 637.

**How it shows.** An ack with an ID is refused during an outage. The next `flush_acks` ends as unknown, like a timeout, and its retry succeeds although the ack is unsaved.

**Cause.** `RefusedAcks::take_refusals` forgets a refusal at its first report.

**Fix.** None was tried yet. The refusal could stay until a later ack covers it, if the libraries' `close` repeats that ack.

**Test.** tests/known_bugs/recoveries/repeated_flush_confirms_refused_ack.py, which is expected to fail.
