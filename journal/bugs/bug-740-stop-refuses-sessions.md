# Bug 740: A stopping node refused the sessions of shared handlers

**Found by.** A model that tested the clients.

**How it showed.** From 1 s after SIGTERM, a handler that ran `listcast send` blocked, the stop took 7 s, and messages repeated.

**Cause.** The node served requests while it waited for the releases, but not `session`, which each new client needs first.

**Fix.** Both follow the same condition.

**Cost.** None known.

**Test.** `stopping_node_issues_sessions_while_it_waits_for_releases` in crates/connection.
