# 326: intermittent read errors erase histories

**Found by.** A model that tested the storage under disk faults.

**How it showed.** A quarter of the reads failed for 15 s on two of three hosts, at half their quota. All 8,000 history messages vanished.

**Cause.** Inferred: both replicas store their rows repeatedly, and so pass the median of bug 321.

**Fix.** None yet.

**Test.** Entry 326 of tests/known_bugs/scripts.toml, which is expected to fail.
