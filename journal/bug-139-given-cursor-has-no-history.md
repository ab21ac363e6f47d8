# Bug 139: A running subscription skips sends in a group that has been idle since its cursor

**Found by.** A model that tested the fix of bug 130.

**How it shows.** All nodes start from images without `cluster recover`. A client that has read nothing of a group since it subscribed with a cursor gets no gap for the reused sequences.

**Cause.** That cursor is a bare number, so this is a case of [109](bug-109-crashed-peer-accepts-fork.md).

**Fix.** None was built. A library cannot name the history of its subscription for such a cursor, because the node does not say when it has accepted one. A wrong cursor would then prove a loss, which is
[bug 635](bug-635-shared-cursor-turns-messages-into-gaps.md). What is left to try: the node confirms each cursor.

**Test.** Only the script of 109.
