# Bug 848: A node stayed ready after an orderly stop of all storage nodes

**Found by.** A model that tested backup and restore.

**How it showed.** A `--no-storage` node answered `/healthz` with 200 after 60 s, and each send waited for its whole timeout.

**Cause.** A check of reachability succeeded if the directory listed no live primary or controller.

**Fix, cost and test.** Those of [bug 149](bug-149-peers-do-not-rejoin-after-restore.md). The node is not ready after 12 to 30 s.
