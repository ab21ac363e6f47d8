# Bug 431: Restarts of its node keep a stalled subscriber's messages from expiring (open)

**Found by.** A model that checked recorded histories against the promises.

**How it shows.** A subscriber never acknowledges, and its node restarts more often than once per retention period. Its backlog never expires. Nothing is lost.

**Cause.** `Membership::await_ack` starts the idle time at the first delivery of each process. `classify_report` takes the short idle time for a denial of the
stall, which is logged as progress.

**Options.** None has been built.

- Report no idle time before a process's first ack. A group that has waited for its turn could then lose its backlog right after its first delivery.
- Let the primary add up the idle times of successive processes. A report does not tell a redelivery from a group that waits for its turn, so this too expires early.
- Add to `Report` whether the application holds an unacknowledged message, and let the primary remember since when that has been so at the same position, until a
  wait or other progress ends it. This looks right: it treats a restart as a new subscription is treated within one process.

**Test.** tests/known_bugs/core/restarts_prevent_expiry.py, which is expected to fail.
