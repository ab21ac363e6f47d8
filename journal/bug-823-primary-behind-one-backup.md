# 823: a primary behind one backup keeps its shards

**Found by.** A model that tested the fix of bug 812.

**How it showed.** A primary whose only link is to one backup keeps its shards. A sender without a link to that backup is refused, while status is healthy.

**Cause.** Inferred: only the leader and the backups probe the primary, and they reach it through one relay. The sender needs two.

**Fix.** None yet.

**Test.** Entry 823 of tests/known_bugs/scripts.toml, which is expected to fail.
