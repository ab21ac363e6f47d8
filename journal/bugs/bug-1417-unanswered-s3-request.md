# 1417: One unanswered S3 request stalled a backup for ten minutes, and then failed it

**Found by** a tester, a model, on a real node with an S3 stub.

**How it showed.** The server accepted one PUT and never answered.

**Cause.** The request timeout was ten minutes, and `object_store` repeats nothing after three.

**Fix.** An operation that takes 30 s is repeated, and the timeout doubles for the rest of the command, up to ten minutes. A short fixed timeout would fail every segment on a slow link.

**Test.** `stalled_operation_is_repeated_with_a_longer_timeout` in crates/cli.

**Cost.** On a link that needs over 30 s for a file, the first attempts are wasted, at most 15.5 minutes in all.
