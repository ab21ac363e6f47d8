# 748: a worker that subscribes again never gets its group

**Found by.** A model that tested the fix of bug 739.

**How it showed.** After one unacknowledged message, a sole shared worker that subscribes again more often than every 60 s receives nothing more from that group.

**Cause.** A regression of the fix of bug 739: each inbox inherits the unprocessed progress, and each release restarts the handover timer.

**Fix.** Not merged yet: one handover deadline per group, set once and inherited by later subscriptions, made the script pass.

**Test.** Entry 748 of tests/known_bugs/scripts.toml, which is expected to fail.
